# Another receiver's sentences hid a 2D fix or a local datum

- **Found by** a model, by reading the code.
- **Symptom:** With two NMEA receivers on gpsd 3.22, the radio's own receiver stated NAD27 or mode 2, and still gave a sample in each second.
- **Cause:** gpsd forwards all devices' sentences on one connection, and GSA, DTM and PGRMM name no device.
- **Fix:** Once two devices report, `GpsdClient` opens a second connection that watches only the selected one, and takes sentences and reports
  from it. The first still supplies the list of devices and the pulses. Both cases now give no sample, and the same sentences from the other receiver refuse none.
- **Test:** `test_sentence_of_another_receiver_does_not_validate_a_fix` in tests/daemon/test_gpsd_positions.py.
- **Cost:** A second connection, and one sample when it opens. A local datum that the other receiver stated before that can refuse samples for 60 s.
  If gpsd refuses the watch, the sentences stay mixed.

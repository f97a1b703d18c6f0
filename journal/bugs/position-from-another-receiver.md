# The first position could come from another receiver

- **Found by:** a model, as tester (position 7).
- **Symptom:** All maps showed a radio live and 2 km off for 15 s.
- **Cause:** The first device to report counted as the only one.
- **Fix:** A selection is used only once no further report can change it: gpsd lists one receiver, one device has
  reported ten times, or only this one has a pulse.
- **Test:** `GpsdDevicesTest.TheFirstReportIsUsableOnlyIfGpsdListsOneReceiver` and
  `test_remote_receiver_never_supplies_a_sample`.
- **Cost:** With several devices and no pulse of its own, a receiver is used ten reports later.

# A receiver with a new device path was ignored for good

- **Found by:** a model, as tester (position 6).
- **Symptom:** After gpsd restarted with another path, or a receiver was replaced, the radio took no sample, and
  `/health` named no device.
- **Cause:** The selection outlived the connection.
- **Fix:** Each connection selects anew, and a silent receiver ends the connection after 15 s. That alone would let
  somebody else's receiver take over. A first version excluded only devices over 200 m away at an identical time, and
  another model showed a person 2 km off with offset epochs. Now any device that reported concurrently is excluded
  unless it was within 10 m. Such a device cannot be told from a replacement; `--gpsd-device` rules it out.
- **Test:** `test_receiver_with_a_new_path_is_used_after_a_reconnect`, `test_remote_receiver_never_supplies_a_sample`
  and `GpsdDevicesTest.OnlyADeviceAtTheReceiversPositionReplacesIt`.
- **Follow-up:** That also excluded a replacement if either receiver had no fix while both were connected. A device that was added
  later now qualifies when the old one is removed, like one that is added after the removal
  (`OnlyAnAddedDeviceReplacesARemovedReceiverWithoutAFix`).

# A receiver with a new device path was ignored for good

- **Found by:** a model, as tester (position 6).
- **Symptom:** After gpsd restarted with another path, or a receiver was replaced, the radio took no sample, and
  `/health` named no device.
- **Cause:** The selection outlived the connection.
- **Fix:** Each connection selects anew, and a silent receiver ends the connection after 15 s. That alone would let
  somebody else's receiver take over, so a device that was over 200 m from the selected one in the same second is
  excluded. `/health` lists the devices.
- **Test:** `test_receiver_with_a_new_path_is_used_after_a_reconnect` and
  `test_remote_receiver_never_supplies_a_sample`.

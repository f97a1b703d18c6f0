# SIGTERM hung for two minutes if gpsd was unresponsive

- **Found by:** a model, as tester (position 9).
- **Symptom:** The radio exited 117 s after the signal.
- **Cause:** `gps_open` blocks in `connect` once gpsd's listen queue is full, and the shutdown joined its thread. A name
  lookup can block too.
- **Fix:** `gps_open` runs on a detached thread that owns its data.
- **Test:** `test_sigterm_ends_a_radio_whose_gpsd_accepts_no_connection`.

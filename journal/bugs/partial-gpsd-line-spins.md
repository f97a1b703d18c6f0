# A partial line from gpsd used a whole core

- **Found by:** a model, as tester of the connectors.
- **Symptom:** After half a line, the radio used one core until the reconnect 15 s later.
- **Cause:** `gps_waiting` returns at once while libgps holds any bytes.
- **Fix:** After a read without a line, the client waits on the socket itself.
- **Test:** `test_partial_line_uses_no_processor_time`.

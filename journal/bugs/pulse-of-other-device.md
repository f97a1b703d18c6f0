# Another device's pulse replaced the receiver's own

- **Found by:** a model, as tester of the connectors.
- **Symptom:** A pulse that was 30 ms late left the radio stale on all maps.
- **Cause:** The last pulse of any device without positions won.
- **Fix:** The receiver's own pulse excludes the others.
- **Test:** `GpsdDevicesTest.TheReceiversOwnPulseExcludesOthers`.

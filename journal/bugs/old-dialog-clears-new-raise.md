# An open Clear dialog cleared a newer raise

- **Found by** a model, as tester (map 14).
- **Symptom:** A raise from another tab was cleared without a warning.
- **Cause:** The request did not say which raise it meant.
- **Fix:** It states the boot and the `raise_count` from when the dialog opened, and the radio refuses it if either has
  changed.
- **Test:** "an open dialog does not clear a newer raise" in tests/browser/map_faults.test.js.

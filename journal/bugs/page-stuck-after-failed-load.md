# An interrupted page load left no Raise button

- **Found by** a model, as tester (map 7).
- **Symptom:** "Connecting…" stayed until a manual reload.
- **Cause:** One failed module request stops all scripts, including those that retry.
- **Fix:** An inline script, which the content security policy allows by its hash, shows a notice and reloads once the
  radio answers.
- **Test:** "the page loads again after a script request failed" in tests/browser/map_faults.test.js.

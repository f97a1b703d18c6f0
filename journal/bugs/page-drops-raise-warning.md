# The page dropped its warning about a failed or lost raise

- **Found by** a model, as tester.
- **Symptom:** "Lost your emergency" gave way to the green notice of an older clear. "Has not confirmed" vanished because another
  client had raised and cleared earlier.
- **Cause:** `OwnRequest` trusted the version of a raise that was unacknowledged or had no verified time. It also compared
  `raise_count` with a view from before the other client's raise.
- **Fix:** Only an echo under a verified clock makes the version count. After a failed request, the count starts at the next view.
- **Test:** "an older clear does not end the warning" in tests/browser/map_own_status.test.js, and "another client's earlier raise" in
  map_faults.test.js.
- **Cost:** If another client clears such a raise while the page is offline, the warning stays until Clear is pressed.

# A restart with an old state file revived a cleared emergency

- **Found by** a model, as tester.
- **Symptom:** An observer stored a raise, could not store its clear, and restarted. TAK and the page showed the emergency again,
  for 2 s with neighbors in range, and without a limit otherwise.
- **Cause:** The radio shows a stored raise at once. No client could hide it for its version, because a subject with restored
  storage and no GNSS time issues a new raise with the same version.
- **Fix:** `NodeHost` marks a raise as restored while it is the one loaded at the boot, until 60 s after the first received frame.
  The page and `CotEncoder` hide a marked raise if they know a later clear. Before the first frame no new raise can have arrived.
- **Test:** `test_old_state_file_revives_no_cancelled_alert` in tests/daemon/test_cot.py, the two `CotRestartTest.ARestoredRaise*` cases, and
  "old storage revives no emergency whose clear the page has shown" in tests/browser/map_faults.test.js.
- **Cost:** A new raise with exactly the stored version is shown up to 60 s late. That needs a restored subject, no radio with the
  clear, and no echo with a time.

**Still open** for TAK if `cot-alerts.json` missed the clear too (`ExpectedFailureCotTest`), and for a page that is opened later. No fix is possible:
both files are then byte for byte those of a run without the clear, in which the alert is required.

The same holds for a clear that the sender missed while it was down (K11 a). It waits for a neighbor's notice, which took 5 to 8 s in eight runs and 12 s in one under load. Clients still hold
that alert, and withholding it after a boot would hide a real one from a new client.

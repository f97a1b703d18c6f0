# A track from a failed sync escaped the outdated marker

- **Found by** a model, as tester of the fix for a repaired disk, which made it more likely.
- **Symptom:** Some writes fail, and later all. A silent person returns and is shown live. After a restart without neighbors,
  the map showed the position from before their silence. The same held for a person whose first track was in the failed sync.
- **Cause:** The marker selected records up to the last successful commit. A record that a failed sync wrote, and that the host could
  not undo, has the next commit number.
- **Fix:** The host reports whether a failed sync has changed the file (`Platform::may_keep_failed_writes`). The marker then includes the
  current commit, and the subjects whose first track that sync wrote. The first successful sync still has
  that number, so the next one writes all tracks again.
- **Test:** `FailedSyncTest` and `StateStoreFaultTest.FailedSyncReportsWhetherItHasChangedTheFile`.
- **Cost:** After such a failure, a repaired disk needs two syncs until a restart keeps all tracks.
- **Regression,** found by a model, as tester: subjects without a stored track first waited for that marker, so a disk that refused it hid all new people. They no longer wait.
  Such a disk can therefore still restore an older track (`ExpectedFailureFailedSyncTest.SurvivingWritesWithoutAMarker*`).
- **Tried:** Deferring the rewrite of stored tracks until a sync succeeds. The test then passed with `slotted`, but not with the default protocol.

# A track from a failed sync escaped the outdated marker

- **Found by** a model, as tester of the fix for a repaired disk, which made it more likely.
- **Symptom:** Some writes fail, and later all. A silent person returns and is shown live. After a restart without neighbors,
  the map showed the position from before their silence. The same held for a person whose first track was in the failed sync.
- **Cause:** The marker selected records up to the last successful commit. A record that a failed sync wrote, and that the host could
  not undo, has the next commit number.
- **Fix:** The host reports whether a failed sync has changed the file (`Platform::may_keep_failed_writes`). The marker then includes the
  current commit, and no subject of that sync gets a newer track until the marker selects its record. The first successful sync still has
  that number, so the next one writes all tracks again.
- **Test:** `FailedSyncTest` and `StateStoreFaultTest.FailedSyncReportsWhetherItHasChangedTheFile`.
- **Cost:** After such a failure, a repaired disk needs two syncs until a restart keeps all tracks. If the failed sync had a subject's first
  track and the disk then accepts no marker, subjects without a stored track wait too, until a restart.
- **Tried:** Deferring the rewrite of stored tracks until a sync succeeds. The test then passed with `slotted`, but not with the default protocol.

# A track from a failed sync escapes the outdated marker

- **Found by** a model, as tester of the fix for a repaired disk, which made it more likely. **Open.**
- **Symptom:** Some writes fail, and later all. A silent person returns and is shown live. After a restart without neighbors,
  the map shows the position from before their silence.
- **Cause:** `TrackStore::mark_outdated` selects records up to the last successful commit. A record that a failed sync wrote, and
  that the host could not undo, has the next commit number. `MapView::release_superseded_records` has all stored tracks written again.
- **Tried:** Deferring that rewrite until a sync succeeds. The test then passed with `slotted`, but not with the default protocol.
- **Left to try:** A commit number for each failed sync, which the marker then covers. `load_durable_record` assumes that only the
  highest number can be unsynced, and would have to change too.
- **Test:** `SurvivingWritesRestoreNoOutdatedTrack` in tests/protocol/storage_fault_test.cpp is an expected failure.

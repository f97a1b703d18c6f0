# The outdated marker discarded the position of a person who was already silent

- **Found by** a model, as tester of the core.
- **Symptom:** Radio 1 is switched off, and later radio 2 dies. An observer restarts on a full disk, and radio 1 returns. After a repair and
  a restart without neighbors, radio 2 was `unknown`, although its record was intact and no newer one existed.
- **Cause:** The marker had only a time, which radio 1's old record lowered below that of radio 2.
- **Fix:** The marker also has a mask of the subjects that it excludes. The mask is the name of a second empty file, so 6805f4c still reads the
  first one, and selects more. A file for each subject would need directory blocks, which a full disk lacks.
- **Test:** `StorageFaultTest.ReturnOfALongerSilentSubjectDiscardsNoOtherStoredTrack` and `OutdatedMarkerFileTest.NextProcessReadsTheExcludedSubjects`.
- **Cost:** While a disk fails, up to one rename a second, and each subject becomes live a second later. A file name limits the mask to 448 bits,
  which the subjects of a larger roster share.
- **Regressions,** found by a model, as tester. After a key change on a full disk, a new marker omitted the subjects whose tracks the conversion had dropped only in memory. It now
  keeps them (`KeyChangeTest.MarkerKeepsItsSubjectsWhileTheConvertedStateIsUnsynced`). **Open:** 6805f4c can show an excluded subject without renaming a file, so a rollback and
  another upgrade, all on the same full disk, restore the older track (`ExpectedFailureFailedSyncTest.RollbackOnAFullDisk*`). The fix stays, since the lost position needed no rollback.
- **Open:** A marker that 6805f4c wrote does not say which subjects it showed, so it still selects the silent ones after an upgrade. Keeping them could show an older position
  (`ExpectedFailureFailedSyncTest.MarkerWithoutExclusions*`).

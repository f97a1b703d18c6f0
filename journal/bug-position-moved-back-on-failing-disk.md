# A position moved back after two restarts on a failing disk

Found by a model, as tester. A regression from the first fix in [bug-positions-vanished-on-full-disk.md](bug-positions-vanished-on-full-disk.md).

**Symptom.** A radio restarted on a failing disk and showed live positions. After a second restart, without a neighbor, it
showed the older stored ones.

**Cause.** The catch-up released unsynced tracks in place of outdated stored ones.

**Fix.** No unsynced track replaces a stored one. The stored one is shown instead, if the storage is no backup. The daemon
knows that from the status change times of `state.bin` and its directory, whose hash each sync records in the modification time of `unsynced`. That needs
no free block, and stays valid when the disk turns read-only.

**Test.** `StorageFaultTest.SecondRestartAfterAFullDiskShowsNoOlderPosition`, `StateStoreFaultTest.*Original*`.

**Cost.** After a restart on a failing disk, subjects with a stored track do not become live, just as they turn stale without a
restart. With a backup or an interrupted sync, those that have moved stay unknown (`ExpectedFailureStorageTest`).

**No rule keeps both.** If the disk works again at the second restart, that boot reads the same bytes as after an ordinary long
shutdown, where it must show them. Withholding stored tracks only while syncs fail misses that case, and hides silent people.

**Regressions,** found by a model, as tester. The first marker was the file's time itself, which `cp -r` reproduced within one timer tick. A
directory that was moved back counted as original, as did a recent backup after one sync. The own record now marks a backup until the
catch-up ends (`CopiedOrMovedDirectoryIsNotOriginal`, `RecentBackupStandsInForNoTrackAfterASecondRestart`).
The TAK sender's last write then changed the directory after the last marker, so the marker is also updated at the exit
(`test_exit_records_a_change_of_the_state_directory`). A kill between such a write and the next sync still makes the state count as a backup.

**Limit.** A snapshot of the whole file system, or a parent directory that was moved away and back, counts as original. That matters
only if the disk fails in the same boot.

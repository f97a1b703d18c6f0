# A position moved back after two restarts on a failing disk

Found by a model, as tester. A regression from the first fix in [positions-vanished-on-full-disk.md](positions-vanished-on-full-disk.md).

**Symptom.** A radio restarted on a failing disk and showed live positions. After a second restart, without a neighbor, it
showed the older stored ones.

**Cause.** The catch-up released unsynced tracks in place of outdated stored ones.

**Fix.** No unsynced track replaces a stored one. The stored one is shown instead, if the storage is no backup. The daemon
knows that from the status change times of `state.bin` and its directory, whose hash each sync records in the modification time of `unsynced`. That needs
no free block, and stays valid when the disk turns read-only.

**Test.** `StorageFaultTest.SecondRestartAfterAReadOnlyDiskShowsNoOlderPosition`, `StateStoreFaultTest.*Original*`.

**Cost.** Subjects with a stored track did not become live. [map-frozen-after-restart-on-failing-disk.md](map-frozen-after-restart-on-failing-disk.md)
limits this rule to disks that accept no marker.

**Regressions,** found by a model, as tester. The first marker was the file's time itself, which `cp -r` reproduced within one timer tick. A
directory that was moved back counted as original, as did a recent backup after one sync. The own record now marks a backup until the
catch-up ends (`CopiedOrMovedDirectoryIsNotOriginal`, `RecentBackupStandsInForNoTrackAfterASecondRestart`).
The TAK sender's last write then changed the directory after the last marker, so the marker is also updated at the exit
(`test_exit_records_a_change_of_the_state_directory`). A kill between such a write and the next sync still makes the state count as a backup.

**Limit.** A snapshot of the whole file system, or a parent directory that was moved away and back, counts as original. That matters
only if the disk fails in the same boot.

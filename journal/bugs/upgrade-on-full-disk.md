# An upgrade on a full disk failed every sync

**Found by:** a tester (a model) of upgrades.

**Symptom:** the old release ran on a disk without free space, since it overwrites in place. After the upgrade every sync
failed, and all running neighbors stayed `unknown`. The outdated marker has since cured the map, but nothing was stored.

**Cause:** a state of an earlier version was only ever replaced through a second file.

**Fix:** if that fails with `ENOSPC` or `EDQUOT`, the store overwrites the first sector, which holds the whole header, and syncs it before
it writes any record.

**Test:** `StateStoreFaultTest.UpgradeNeedsNoSpaceForASecondFile` and `NoRecordIsWrittenBeforeTheUpgradedHeaderIsDurable`.

**Cost:** none. The records of version 1 still need their new pages, and a header of 512 bytes or more (the usual one has about 440) still
needs the second file. Until there is space, such a radio works as on any full disk.

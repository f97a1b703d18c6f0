# The state file was lost or misbound in five ways

Models, as testers, gave these as leads, and reproduced the first three.

**Replaced file.** Syncs went to a deleted or replaced file, and still acknowledged requests. Each sync now compares
the inode, and writes the file again (`SyncRestoresADeletedFileOrDirectory`).

**Shorter incident.** One start with a shorter `duration_s` hid the later records, and an older clear then won
against a new raise. Validity no longer depends on the duration, and a commit number orders the copies
(`RaiseSurvivesABootWithAShorterIncident`).

**Corrupt parameters.** A damaged parameter block adopted another origin. Version 2 has them in the header. A
damaged block of version 1 must still match in its fields or its checksum (`DamagedBlockAdoptsNoOtherOrigin`).

**Second corruption.** It overwrote `state.bin.corrupt`. Backups are now numbered
(`SecondCorruptionKeepsTheFirstBackup`).

**Lost page.** One page held both copies of a record. They are now in separate pages, and a damaged copy counts as a
storage loss (`LossOfOnePageLeavesACopyOfEachRecord`).

# An earlier release overwrote newer state

Found by a model, as tester (operator 2).

**Symptom.** fe364f0 opened the state of 81be83c without an error, and lost its flags and positions.

**Cause.** The record checksum had changed, but the file's version had not.

**Fix.** Version 2, which both releases refuse. The file is replaced by a rename, so a torn header cannot lose it.
The core copies each record beyond the old ones, and overwrites those only after a sync.

**Test.** `ReleasedStateTest` on files of both commits, and
`StorageFormatTest.MigrationSurvivesTornWritesInEachOfItsSyncs`.

**Cost.** 128 bytes of storage per radio instead of 80.

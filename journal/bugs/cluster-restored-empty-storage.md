# `cluster` restored empty storage for `storage = "old"`

- **Found by:** A model, as tester (ordering).
- **Symptom:** A radio that should have restarted with a copy from 300 s earlier had no `state.bin`. Earlier
  cluster results for old storage may have tested empty storage.
- **Cause:** `std::filesystem::copy` copies the entries of a directory only with `recursive`, or without any
  option. `RadioSupervisor::save_storage` passed only `overwrite_existing`.
- **Fix:** The copy is recursive.
- **Test:** `RadioSupervisorTest.CrashWithOldStorageRestoresTheSnapshotsContent`.

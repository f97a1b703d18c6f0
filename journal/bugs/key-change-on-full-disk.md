# A key change on a full disk failed every sync

- **Found by** a model, as author of the key change.
- **Symptom:** A radio that ran on a disk without free space stored nothing after `--previous-key-file`.
- **Cause:** The converted state was only written through a second file.
- **Fix:** The conversion puts each subject's new record in the place of its older copy. After `ENOSPC` or `EDQUOT` the store syncs three steps: a storage with the newest
  records under both keys, the header's sector, and the removal of the old records. After an interruption, the header names a key that has all records.
- **Test:** `StateChangeFaultTest.NeedsNoFreeSpaceAndSurvivesEachInterruption`, from state versions 2, 3 and 4.
- **Cost:** After an interruption, the other key's records look damaged, so the radio catches up as after a storage loss.
- **Still open:** Records of version 1 take 80 bytes per subject and the current ones 96, in separate pages, so that upgrade needs new blocks.

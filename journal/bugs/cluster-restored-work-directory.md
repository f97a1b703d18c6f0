# A host that rejoined with a restored work directory failed the run

- **Found by:** A model, as tester.
- **Symptom:** After a restore from a backup, `cluster` exited with 1 and "the entry has lost a flag that was not cleared".
- **Cause:** Only a missing state directory counted as a storage loss.
- **Fix:** A rejoin records the last second in its work directory. If the merged records of that host have a later second before the
  rejoin, the scorer gives its radios `storage_lost`. The record format is unchanged.
- **Test:** `RunReplayTest.OnlyARejoinWithAnOlderWorkDirectoryIsAStorageLoss`.
- **Cost:** None. A restore of `state/` without `records/` leaves no evidence, and is scored as if nothing was lost.

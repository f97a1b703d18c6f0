# Slow syncs moved a position back

Found by a model, as tester of recovery.

**Symptom.** With syncs of 45 s, a subject was live with the fix of 140 s. After a restart it was `recovered` with that of 80 s.

**Cause.** After 30 s of a sync, the newest track of a subject without a stored one was shown. The sync then stored an older one, which did
not count, so that repeated with every sync.

**Fix.** For a subject in the sync, the written track is shown. If the sync succeeds, the subject counts as stored. A first
version counted it as stored at once, and a model, as tester, found that it froze if the sync then failed (`OverdueSyncThatFailsFreezesNoTrack`).

**Test.** `StorageFaultTest.SlowSyncsShowNoTrackThatARestartLoses`.

**Cost.** If that sync never ends, those entries turn stale.

# Slow syncs moved a position back

Found by a model, as tester of recovery.

**Symptom.** With syncs of 45 s, a subject was live with the fix of 140 s. After a restart it was `recovered` with that of 80 s.

**Cause.** After 30 s of a sync, the newest track of a subject without a stored one was shown. The sync then stored an older one, which did
not count, so that repeated with every sync.

**Fix.** For a subject in the sync, the written track is shown, and it counts as stored from then on.

**Test.** `StorageFaultTest.SlowSyncsShowNoTrackThatARestartLoses`.

**Cost.** If that sync never ends, those entries turn stale.

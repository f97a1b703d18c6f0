# A restart trusted data that was never synced

Found by a model, as tester (flags F6).

**Symptom.** While `fdatasync` failed, a restarted radio acknowledged a raise and showed a track that a power loss
then removed.

**Cause.** Writes stay readable in the page cache, and the boot took all that it read as durable.

**Fix.** A failed sync restores the synced bytes. A sync that is interrupted leaves the `unsynced` marker set. The
core then withholds the records with the highest commit number until a sync succeeds, or for tracks until it has
caught up with neighbors. It also writes nothing before that, since the other copy may be the only durable one.

**Test.** `StorageFaultTest.RestartAcknowledgesNoUnsyncedRequest`, `RestartShowsNoUnsyncedTrack`, and
`StateStoreFaultTest.WritesOfAFailedSyncAreNotReadAfterARestart`.

**Rejected.** Withholding all records until a sync succeeds empties the map on a full disk. Showing the older copy
moves a position back if the interrupted sync had succeeded.

**Cost.** A request that is neither synced nor echoed does not survive a restart on a failing disk.

# Positions vanished in a restart on a full disk

Found by a model, as tester (flags F11; K10).

**Symptom.** Every other entry stayed `unknown`, although storage or a neighbor held a position.

**Cause.** An outdated stored track was dropped in favor of a newer one that was never shown without a sync. Last
known positions from neighbors were not shown either.

**Fix.** After the catch-up, a subject whose stored track is outdated counts as having none, and such subjects are
shown while syncs fail or hang.

**Test.** `StorageFaultTest.NoEntryVanishes*` and `RadioThatHasStoredNothingShowsItsNeighborsLastKnownPosition`.

**Rejected.** Showing the stored track: a radio cannot tell intact storage from a recent backup, so that could move
a position back while a neighbor holds the newer one.

**Cost.** After a further restart without any neighbor, the stored position is shown again, as after any storage
loss.

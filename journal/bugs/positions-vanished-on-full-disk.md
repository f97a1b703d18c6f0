# Positions vanished in a restart on a full disk

Found by a model, as tester (flags F11; K10).

**Symptom.** Every other entry stayed `unknown`, although storage or a neighbor held a position.

**Cause.** An outdated stored track was dropped in favor of a newer one that was never shown without a sync. Last
known positions from neighbors were not shown either.

**Fix.** Subjects without a stored track are shown while syncs fail or hang. The others keep their stored track; see
[position-moved-back-on-failing-disk.md](position-moved-back-on-failing-disk.md).

**Test.** `StorageFaultTest.NoEntryVanishes*` and `RadioThatHasStoredNothingShowsItsNeighborsLastKnownPosition`.

# A repeater that could not hear a radio delayed its stored positions by ten minutes

**Found by** a model as tester, on real processes. **It is only partly fixed.**

**Symptom.** A radio heard a 40 dBm repeater, but did not reach it. After 125 s without power it showed its stored positions only at the 600 s timeout.

**Cause.** Storage that ends more than 120 s before the boot may be a backup, so [unanswered queries count only after an echo](unheard-queries-counted.md).

**Fix.** No echo is needed if the host knows that its storage is no backup, as `ridgeline radio` does after a restart of the process. Nor is a neighbor's confirmation under overload or scarce airtime:
a second tester saw a missing person stay unknown after all radios had been off for 130 s at `budget.airtime = 0.005`.

**Test.** `OneWayLinkTest.PositionFromOriginalStorageIsShownInTimeAfterALongOutage`, and `OriginalStorageTest`.

**Cost.** A restored disk image looks like original storage, and then gets only the weaker evidence of six unanswered queries.

**Still open** for any other host, and in the simulator: `ExpectedFailureVanishedTest.StoredPositionsAreShownInTimeNearAStrongerRepeater`. A radio does not know its neighbor's power, so it receives
the same frames as one whose holder is behind a loss burst. There, showing the position would be wrong.

# A first track that arrived just before the deadline was withheld

**Found by** the fault search: scenarios 20001765 and 770115, both worse than at 013f003.

**Symptom.** A last known position was missing 120 s after a boot or a pause, although it had arrived.

**Cause.** A subject's first track is withheld for six queries if it arrives after the catch-up. That ended at 116 s, or 90 s after a late first fix, so a track that arrived in the remaining 4 or 30 s was late.
One that arrived a second earlier was shown at once, on the same evidence.

**Fix.** After a late first fix the catch-up also takes 116 s. A first track that arrives before 120 s is shown at once, and still queried.

**Test.** `LateFirstTrackTest`, and `CatchUpEvidenceTest.FirstTrackIsWithheldOnlyIfItArrivesAfterTheDeadline`.

| seeds of 20 with vanished entries | 013f003 | b9750ae | fixed |
|---|---|---|---|
| 20001765 | 2 | 7 | 0 |
| 770115 | 15 | 20 | 0 |

**Cost.** If the first fix takes more than 71 s, last known positions appear 26 s later.

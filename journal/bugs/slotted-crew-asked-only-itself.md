# With `slotted`, a crew never got a final position after a brief partition

**Found by** a model as tester, on real processes.

**Symptom.** A crew was cut off for 40 s, in which a person of another crew raised their flag and died. The crew showed the emergency at an earlier position for good.

**Cause.** No subject turns silent in under 60 s, so none resumed. When the dead person turned silent, each radio asked its strongest neighbor: a crew mate that had missed the same frames.

**Fix.** It asks its weakest neighbor with 3 dB of margin. That takes enough power for nearer holders to overhear and correct the query. Comparisons also repeat every 120 cycles while a subject is silent, since all queries can be lost.

**Test.** `FinalPositionTest.ReachesADistantCrewAfterABriefPartition`.

**Cost.** `restart-old` with `slotted` rose from 204 to 209 B, on two seeds.

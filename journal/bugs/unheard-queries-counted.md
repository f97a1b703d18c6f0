# Queries that no neighbor heard counted as evidence

**Found by** a model as tester, with loss bursts of 60 s.

**Symptom.** A radio with old storage showed an older last known position than its only neighbor held, on 33 of 200 seeds.

**Cause.** The two directions of a link fail independently. On 11 of those seeds the radio heard the holder throughout, but the holder heard none of its queries.

**Fix.** If storage may be lost, unanswered queries count only after an echo of the radio's own report. Without one, its queries also ask for its own track, which any neighbor that hears them holds.
With `slotted`, answers were explicit already. Among at most 189 radios its queries now start 20 s after the first fix instead of 35 s, which took it from 40 to 30 seeds.

**Test.** `OneWayLinkTest`.

**Cost.** 23 of the 200 seeds still violate `ordering`, and the 10 others now have a late position. A neighbor that cannot hear the radio delays its positions until the 600 s timeout.

**What no rule can fix.** On 14 of the 33 seeds the radio heard no frame at all during its catch-up, and on the others only a few. It then receives the same as a radio that was off for five
minutes and boots alone with intact storage, which must show its positions after 120 s. `ExpectedFailureOrderingTest.HolderIsQueriedDespiteLossBurstsOfAMinute` remains.

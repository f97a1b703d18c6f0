# Gossip slot reuse collapsed where interference reaches far

**Found by** the fault search: `rebuild` failures of 30001635, 30007117, 30007511, 201039 and 203913. **It is only partly fixed.**

**Symptom.** Three to four frames were on air on average, and collisions outnumbered received frames.

**Cause.** Each collision in a reused slot causes needs, which cause more reuse. Switching reuse off repaired 30007511, and took 30001635 from 30% to 75% live. Switching off lending,
shared turns or sparse owners changed little. Ridges need reuse, and a radio had [no measure of collisions](slot-reuse-feedback.md).

**Fix.** During a backlog, a radio measures how many slots of its distant neighbors deliver a frame, relative to their uplinks. The median is above 0.95 over ridges, 0.8 to 0.9 at six hops, and 0.3 on 30007511.
The reuse probability falls to 0 between 0.85 and 0.6.

**Test.** `GossipTest.ReuseStopsWhileCollisionsHideDistantNeighborsDuringABacklog`, and `MassClearTest`, which was an expected failure.

| `rebuild` violations, with a prototype that smooths per slot, between 0.9 and 0.65 | seeds | before | after |
|---|---|---|---|
| 30007511, first 150 s | 3 | 160,804 | 568 |
| 30007117, first 330 s | 2 | 5,193 | 0 |
| 201039, first 200 s | 2 | 52 | 0 |
| 203913 | 1 | 1,681,221 | 880,863 |
| `ridges-a`, `ridges-c`, `lookout-chain` and `range-1500`, with `gnss.first_fix_s = 50` | 17 | 600 | 1,093 |

The last row has one failing seed each. The thresholds were chosen on 30007511 and 30007117, and lowered by 0.05 after seed 9010 of `overlapping.toml` missed `rebuild`.
That scenario fails on about 1 of 24 seeds with and without this fix, so its passing seeds are no evidence for either value.

**Cost.** 30001259, in which 252 radios raise their flags during a restart, needs the reused slots despite their collisions: it fell from 67% live to 39% on two seeds.
30005437, also with mass flags, fell from 90% to 82% on four. Both failed before too.

**Failed attempt.** No backoff among more than six notices restored those two, but `MassClearTest` then failed again, and 203913 had 8,705 wrong flags instead of 1,346.

**Not fixed.** 30001635 has so few neighbors per radio that the measure converges too slowly: 42% live at the most aggressive thresholds tried.

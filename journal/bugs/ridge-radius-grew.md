# The median radius over ridges grew by half

**Found by** the condition suite. It is a cost of the [limit on slot reuse](slot-reuse-feedback.md). **It is not fixed.**

**Cause.** After its catch-up, a radio reuses gossip slots only for anchors. Over ridges, reused slots rarely collide, so that limit only removes capacity. Gossip then
has a higher congestion level, and the radii are wider. They still contain the true positions. The [comparisons](comparisons-filled-the-channel.md) are not the cause.

| `ridges-c`, 20 new seeds of 1,800 s at a 5 ms lead | median foot radius, mean over the minutes | difference from 013f003, with its standard error | live | bytes per radio per minute |
|---|---|---|---|---|
| 013f003 | 546 m | | 99.17% | 533 |
| 6805f4c | 758 m | 212 ± 47 m | 99.11% | 579 |
| Without comparisons and offers | 741 m | 195 ± 45 m | 99.08% | 515 |
| With reuse for any needed update | 587 m | 41 ± 43 m | 99.20% | 591 |

The median of a whole run is that of its commonest level, so single seeds differ by a factor of 0.6 to 5.6. Both commits miss the limit of 75 m.

**Failed attempt.** Reuse for any needed update, but only while 90% of the distant neighbors' slots deliver a frame, took seeds 502 to 504 from 967, 200 and 1,002 m to 324, 155 and 1,007 m.
It brought back part of the feedback on flat ground: `burst-loss` rose from 410 to 478 B and fell from 99.93% to 99.91% live on three seeds, and fault search scenario 30001635 fell
from 60% to 52% live on two. A stale entry is worse than a wide radius, so the limit stays.

**Test.** `ExpectedFailureAccuracyTest.MedianRadiusKeepsItsLimitOverRidges`.

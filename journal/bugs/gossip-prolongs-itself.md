# Gossip prolongs itself behind a chain of single relays

**Found by** the condition suite: the remote crew of `lookout-chain` is live 62% to 74% of the time. **It is not fixed.**

**Cause.** Every incident starts in gossip mode, in which each of the five lookouts waits for slots of its own. Entries so reach the far end late, and each cycle with late entries and a backlog extends the interval.
In a trace of 900 s, the sweeps never ran. With gossip switched off after 120 s, they do much better.

| four seeds of 900 s at a 5 ms lead | live | worst subject | bytes per radio per minute |
|---|---|---|---|
| Unchanged | 97.98% | 65% | 173 |
| No gossip after 120 s | 99.68% | 93% | 111 |
| At level 0, only a raise of the level extends gossip | 97.51% | 59% | 176 |
| A radio without near neighbors does not extend it | 97.76% | 60% | 166 |

**Further failed attempts.** If no radio with a small, stable backbone extends the first interval, replies for the entries that gossip left stale restart it within 15 s.
Ignoring those replies for 60 s then kept the sweeps on three of four seeds: 99.25% live over 600 s. But on two seeds of 480 s, `payload-64` fell from 99.74% to 96.46% live, and `bitrate-10k`
from 99.66% to 97.24%, because their sweeps do fail. Keeping gossip once it has had a congestion level restored the first, but not the second. A radio cannot tell the cases apart without trying the sweeps.

**Test.** `ExpectedFailureAccuracyTest.CrewBehindFiveSingleRelaysStaysLive`.

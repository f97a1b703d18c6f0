# Gossip slot reuse made entries stale on flat ground

**Found by** the condition suite: over an hour on seed 501, `burst-loss` fell from 99.95% live (commit 81be83c) to 99.42%.

**Symptom.** Once a third of the radios drove off, traffic rose to 700 B per radio per minute, collisions doubled, and up to 7% of a minute's entries were stale.

**Cause.** Any open need for an overdue step or renewal made every holder send in reused slots. Those frames collide with hidden senders, and
each lost frame causes more such needs. Switching reuse off confirmed it.

**Fix.** After its catch-up, a radio reuses a slot only for a needed anchor with a priority of 50 or more: `should_reuse_slot`.

**Test.** `GossipStateTest.NeedForARenewalGetsAReusedSlotOnlyDuringTheRebuild`.

Entries that are not live, on seeds from 501, which were used for tuning:

| variant | `burst-loss`, 4 hours | `range-2000`, 4 hours | `ridges-a` |
|---|---|---|---|
| Before | 0.208%, 509 B | 0.127%, 325 B | 1.4% in 3 runs of 800 s |
| No reuse | 0.024%, 416 B | 0.054%, 374 B | |
| Reuse only near a radio that catches up | 0.04% in 2 | | 4.7% in 2 hours, one with `rebuild` |
| Only for 8 needed updates; for 30 | 0.07%; 0.03% in 2 | | 1.9%; 3.5% |
| Only for a need of the last cycle | 0.14% in 2 | | 1.5% |
| Only for anchors, also during the catch-up | 0.04% in 2 | | 1.5%, and slightly worse cold starts |
| Only for anchors after the catch-up (kept) | 0.046%, 410 B | 0.156%, 422 B | |

On 20 new seeds of 3,000 s, with [eager forwarding](chain-waited-for-needs.md), `burst-loss` fell from 0.146% to 0.032% and from 500 to 389 B, and its worst minute rose
from 0.941 to 0.971. Seed 501 is 99.93% live. Six runs of 700 s over ridges had 1.2% against 1.3% before.

**Not fixed.** `range-2000` has not recovered: only switching reuse off helped it, which ridges cannot afford. `fuzz` 203913 (285 radios, 20 kbit/s, path loss exponent 2.5)
still collapses after a mass restart: three frames are on air on average, and a quarter of the entries stay stale. Its `recovery` count fell from 879,931 to 268,670.
A radio has no measure of collisions from which it could back off. `fuzz` 201039 fell from 424 `rebuild` violations to 17.

# First anchors stopped at a lookout

**Found by** the condition suite: `lookout-chain` violated `rebuild` on seed 501, and on about a tenth of other seeds.

**Symptom.** A lookout held hundreds of anchors for 30 s and more, while the next one lacked them.

**Cause.** The frame that brought them had a margin of 6 to 8 dB, which counts as medium overlap, so the lookout assumed that its surroundings had them.
Only a need could correct that, and the camp's interference hid the needs: in one trace, no need of the next lookout arrived for 30 s. The first lookout
also hears 375 radios, so it drew only 1% of the slots until it was elected.

**Fix.** A radio without a near neighbor forwards eagerly during its catch-up; see "Gossip mode" in `docs/architecture.md` at commit f511c51.

**Test.** `GossipStateTest.RadioWithoutANearNeighborForwardsAnchorsWithoutANeedDuringTheRebuild`.

Failing cold starts on new seeds, with `gnss.first_fix_s = 50` instead of 30 to make failures frequent:

| case | seeds | before | after |
|---|---|---|---|
| `lookout-chain` | 20 | 7 | 2 |
| `ridges-a`, `ridges-c` | 20 | 7 | 2 |
| `bitrate-10k`, `range-1500` | 20 | 2 | 2 |

The fault search figures include the [limit on slot reuse](slot-reuse-feedback.md). Of its 33 seeds with over 189 radios from 700001 to 701599, 1 failed before and 0 after.
Two failed with the same change on an earlier commit, and none without it, so that difference is noise. Seven scenarios that have failed, on three seeds each:

| | `ordering` | vanished | `rebuild` | unrecovered | wrong flags |
|---|---|---|---|---|---|
| Before | 30 | 55 | 747 | 2,074 | 0 |
| After | 16 | 19 | 741 | 780 | 4 |

Seed 5050 of `LastKnownOrderingTest` had one `ordering` violation with this change on an earlier commit. Twelve new seeds of that scenario had none, with or without it.

**Tried without a gain,** on 10 to 16 seeds of the chain: listing all needs until the catch-up is complete; recording a need before holding its answer; a reuse probability
from the number of near neighbors; and each of the three parts of the fix alone.

**Not fixed.** `fuzz` 20001493 (159 radios, 20 kbit/s, path loss exponent 2.5) uses neither rule, as a small roster. After all radios restart, its gossip takes 1.4 to 1.7 times the channel's time,
and 35 radios crash again 90 s later, before some anchors have spread. No fix was tried.

# Airtime shares for the unslotted frames

Models made the measurements. [docs/protocol.md](../docs/protocol.md#the-reconciler) describes the result, and [reconciler-margin.md](reconciler-margin.md) the state before it.
**Congested runs are chaotic:** a count of violations varies by a factor of three with any change of timing. So a *score* is the sum, over a set of scenarios, of the decimal logarithm of that count.
The *hard set* has 20 seeds with 46 to 200 radios that had failed in earlier searches. Its scores vary by about 3.

## Problem

At commit 6108c66c, 10 of 2,000 new seeds of the fault search failed, and 2 of 20 seeds of `overlapping.toml`. Counters for each kind of frame showed one cause in most of them.
After a mass restart, the radios sent 25 to 70 queries a second at full power, and 1,000 to 3,900 B/s of unslotted frames on a channel of 2,500 B/s. Reports then arrived late, so more tracks were lacking, and more queries followed.

Every bound on those frames relied on overhearing: quiet times, suppression, the leaky bucket of flag frames, the copy count of limit alerts. Collisions hide the very frames that would apply them.
The throttle used the number of neighbors, which falls from 30 to 7 in a jam. The last queries before the deadline were exempt from all bounds, on the assumption that only few radios need them.

## The shares

A collision hides all senders alike, so the *fraction* of the heard radios that send queries is still known. `AirtimeShare` samples 32 of them.

| option, on the hard set | score | mean worst minute | what it cost |
|---|---|---|---|
| No shares | 45.6 | 0.84 | |
| One count for all exchange frames; 20%, 10%, 5%, 2% of the channel | 30.1; 25.4; 25.7; 19.8 | 0.92 to 0.97 | At 3%, 7 of 10 seeds of `overlapping.toml` failed: a lone radio's queries waited behind a crowd's comparisons |
| A count for each class of frames | 25.1 | 0.92 | A slowed class is heard too rarely: the count was 22 where 200 radios queried |
| ...and queries count the restarted neighbors too | 17.5 | 0.96 | On an idle channel, 60 radios had one query in 20 s each, and two new seeds had `vanished` |
| **...and the share falls with the contenders of gossip** | About 19 | 0.97 | |

The pause has a limit near the deadline, from 3 s for a lone radio to 43 s in a common restart. Without it, seed 12 and three of six seeds of `overlapping.toml` had `vanished`.
A general limit of 45 s raised the score by 5.

Limit alerts had the same fault: 103 radios in helicopters sent 2,200 B/s (seed 45000785). They have no sender's number, so a token bucket bounds them.

## Starved subjects

In `overlapping.toml` and in a ring with restarts, a partition and a departure, a few subjects stayed stale on half of the maps for 140 s, while all others crossed. **I had taken that for a lack of capacity.**
A trace of one subject showed that its requests for an anchor named a strong neighbor, which lacked it too. The holders were across a weak link, and were never named.

| who answers, on five hard runs | runs that fail | mean worst minute |
|---|---|---|
| The named neighbor | 4 | 0.932 |
| Any holder, if the request is old; one in five of them | 1; 3 | 0.903; 0.918 |
| Any holder that hears the named one badly | 2 | 0.916 |
| A holder with a new anchor also answers requests for steps | 3 | 0.886 |
| An outdated anchor counts as a request | 2 | 0.930 |
| **That, and any holder that hears the named one badly, if the request is old** | 1 | 0.939 |

With grouped slots, the last rule kept 2,000 spread radios from draining their cold start, so it applies only to equal slots.

## Other causes

| seeds | cause | fix |
|---|---|---|
| 45001071: 144,261 `rebuild` violations | The long notices of 191 provisional raises displaced the keyframes | They are deferred from 100 radios on, not 200. No violation |
| 52101457, 51001477 | While notices are deferred, that of a dead radio spread at the pace of tracks | The few notices that no report states are flooded after three rounds |
| 51001475, 42003124 | The neighbor got a track after the last query, up to 26 s before the deadline | One more query at the deadline. Polling until 119 s instead raised the failures of `LateContactTest` from 2 to 15 of 3,000: it made the neighbor a holder too late |
| 42004684 | The only peer that had answered had old storage, and no further pass started | Such an answer causes another pass |
| 41001017, 45000362, 41001800 | At 90% loss, the prior of the reception share made three neighbors look well heard | A ratio of sums without a prior |
| `overlapping.toml`, 5008 | A dispute ended after four answers from others, although its holder was heard with 20 dB | Every other query names the holder |
| `overlapping.toml`, 9003 | The only pass at full power came after a merge had congested the channel | Old storage is checked earlier too. Every 12 s, that took 0.02 from the worst minute of the hard runs, so it is every 24 s |
| 52201419 | A raise's bound was the time at which the clock was verified, 75 s after its arrival, and after its clear | The bound is the time of arrival |
| 52100037 | A restored raise returned, although most radios had seen it end | They remember a raise that was verified, or cleared after its bound. Remembering *any* replaced raise let clears and raises alternate for good |

## What failed

| attempt | result |
|---|---|
| A query without airtime goes to any peer with 16 dB of margin, at the next lower power | 3.5 more on the score. It needs 22 dB now |
| Fewer attempts for extra frames, or less gain for recent senders | 2 to 4 less on the hard set, and 15% fewer bytes. But on five hard runs of 400 radios, the worst minute falls from 0.90 to 0.89, and more gain raises it to 0.93. No factor from the contenders served both |
| Replies at full power among radios without slots | Seed 51001762 has 5 to 14 late flags instead of 9 to 18 |
| Half of the share for queries | No gain, and seed 12 fails |

## Result

At commits 8bd8f084 and 8bde1151, on seeds that were not tuned on. The earlier figures are from other seeds.

| measure | before | now | aim |
|---|---|---|---|
| Failures of the fault search | 10 of 2,000 | **14 of 4,614,** from 61000001. The search was stopped for lack of time, just after a failure | None in 10,000 |
| `--wide`, with up to 400 radios | 5 of 34 | 1 of 25 | 0 |
| Large rosters | 5 of 24 | **3 of 11** | 0 |
| `overlapping.toml` | 2 of 20 | 0 of 20, and 0 of 24 a few commits earlier | 0 |
| 400 raises are on all maps within 60 s | 12 of 14 | 10 of 10, in 27 to 48 s | All |

The eight failures among the first 3,000 seeds fail at 6108c66c too. Four of them have 193 to 390 radios and `rebuild` or late flags.
Of the 14, only 61000333 was traced: a subject raises again after a restore, and the two lineages are concurrent.

**The margin of `overlapping.toml` is still small on seeds 9007 and 9010,** whose worst minute is about 90% live. After one change of the bitmaps, 9010 broke `rebuild`.
Only the named neighbor now sends an anchor that is too old for the requested report. That took six hard seeds from two failures to none, which is within the noise.

## Open

- **Sparse meshes where interference reaches far:** a capture threshold of 14 dB, or a path loss exponent of 2.5. An extra frame reaches 4 of 30 neighbors, so a mass restart takes over 120 s for a few pairs (44005558, 45001604, 51000254, 51001474). The attempts above are the failed ones.
- **Hundreds of requests during restarts or without GNSS** (45001147, 31000225, 51001762). A comparison takes four frames, and a quarter of them succeed at 30% loss.
- **The only copy was destroyed or out of reach.** In 52200044 and 42004684, a radio crashes before its raise is synced or heard. In 51001597, 52201439 and 42002866, the neighbor gets the track after its last contact, or in the last two seconds.
- **Requests without a time.** In 52101168, an isolated radio's stored clear yields to its own earlier raise, which was sent with a time and never synced. In 52100940, a restored raise reaches a radio that has just booted. Both are [limits of lineages](reconciler.md#the-merge-of-notices).
- **Five boot loops, a repeater in a boot loop, and receipts among 2,000 radios** were not worked on.

## A radio that a flood leaves behind

After 400 clears, one radio lacked one for over 120 s. It knew that, but its share repaid one earlier frame only after 50 s, because contenders count for a minute after their last frame.
Waiving the debt of every radio that is behind made the flood itself slower: up to 932 late entries at 85 s, against 3. It is now waived once the radio's table has been settled for 15 s.
A clear is then later than 100 s on 1 of 12 channel seeds, against 8.

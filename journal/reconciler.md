# One reconciler for flags and last known positions

[docs/emergency.md](../docs/protocol.md#the-reconciler) describes the result. This file has the merge and the comparisons.
[Catch-up after a restart](track-fetcher.md) has the later queries and the throttle, and [Margin for the reconciler](reconciler-margin.md) the present figures and failures.

## Problem

Each relay protocol had its own queries for last known positions, and both shared three more exchanges for flags and time corrections.
Coded gossip released last known positions by a deadline alone: `overlapping.toml` had 2,459 `ordering` violations.
The merge of notices was not associative.

## The merge of notices

Two rules are needed. A provisional raise wins against every notice that was issued without knowledge of it, because a radio without storage and time
cannot order its request. And a raise loses against its own clear.

**No join with a bounded state can keep both.** Take raises `R(i)` with distinct lineages, and their clears `C(i)`. For a set `I`, let `S` be the join of all `C(i)` in `I`.
By associativity, `S` absorbs each `R(i)` in `I`. By the first rule, every other `R(j)` changes it. So `S` determines `I`, and its size grows with
the number of boots that made a provisional raise. The only way out is to show a raise after two clears.

| option | result |
|---|---|
| A set of lineages per subject, or a table entry per lineage | A true join, without a bound. It needs another record and another digest. Not built |
| The highest `K` lineages | A true join, but a fresh raise has the lowest clock and is dropped first. Not built |
| A Bloom filter of cleared lineages in today's 48 bits | A true join that loses a raise with a probability of several percent. Not built |
| **A join, and an update for the conflict** | Applied |

`join_notices` is now the maximum by the total order, with the least bound and the conjunction of `is_first_raise`; before, the bound depended on the order of the arguments.
`reissue_concurrent_raise` is an update, as a request is: the radio that sees two concurrent notices issues a raise that is at least as new as both.
`notice_join_test.cpp` checks the three laws, that the update is symmetric and never moves back, and that replicas of any notices converge.

**This is less than a merge that is a join.** `merge_notices` applies both, so its result depends on the order of arrival if, and only if, provisional raises are concurrent.
All radios still end with one notice. The expected failures of lineages remain.

### Storage

The record is unchanged. The reconciler stores nothing of its own, so a log needs these fields:

| record | fields |
|---|---|
| Notice | Subject; time (30 bits), sequence (16), lineage (32), root (16), bound (22), `is_raised`, `is_provisional_raise`, `is_first_raise`; for the own one `is_provisional` |
| Track | As today, with its time error level |
| Own | `is_incomplete`, `may_be_backup`, the shared time error |

A log that keeps one notice per lineage, and not per subject, would allow the first option above.

## The exchange

A silent subject is defined by a cutoff that all radios derive from the time, so live tracks never enter the hash, and unused numbers cost nothing.
One named neighbor answers, which needs no suppression among responders. Offers state exact times, so only the newer side sends a track, and the offer is the evidence for a release.

A new kind of entry needs a value in `EntryKind` and `EntryValue`, its code in `exchange_frame.cpp`, and its cases in `ReplicatedTable`. While it is empty, its digit of the summary is 0 and free.

### Where the hash goes

| option | B per radio per minute |
|---|---|
| 2 bits in every own frame | About 2.3, counted: 57% of the reports have an empty body |
| 7 bits once a minute, and an unslotted summary per neighborhood every 45 s | 1.0 counted, and 1.2 measured |
| **The same every 90 s and 150 s** | 0.7 counted, and 0.35 measured |

These are for 400 radios with two flags and three dead radios; the whole run has 158.7 B with the reconciler and 157.0 B without, on one seed, which includes the changes.
A mesh without notices and silent tracks sends neither. The unslotted summary remains because groups with different GNSS times cannot read each other's slots.

### Load

The exchange first fed the congestion that caused the differences. The rows are `overlapping.toml` on seed 1, ending at 720 to 960 s, each with all changes above it.
Coded gossip itself was retuned between the two groups. Small changes move these counts by a factor of two or more.

| change | live | `rebuild` | `ordering` | vanished | B for tracks |
|---|---|---|---|---|---|
| A deadline, and no exchange of tracks | 0.9998 | 0 | 2,459 | 244 | 0 |
| Comparisons postponed only by overheard frames | 0.9932 | 878 | 17 | 911 | 112 |
| Frames fit between two reports; a busy channel postpones; longer waits after changes | 0.9984 | 0 | 10 | 803 | 58 |
| Only resuming subjects start the wait | 0.9984 | 32 | 9 | 330 | 90 |
| No live tracks are sent; delays grow with the price of a frame | 0.9989 | 0 | 8 | 588 | 77 |
| A comparison ends if it finds nothing | 0.9993 | 0 | 26 | 928 | 70 |
| After the retuning: all exchanges off, positions withheld | 1.0000 | 0 | 0 | 2,701 | 0 |
| The same code as two rows above | 0.9949 | 4,034 | 6 | 849 | 60 |
| No tracks while many subjects resume, and at most one comparison in 300 s while any do | 0.9953 | 1,748 | 39 | 1,363 | 38 |
| Few comparisons of notices while many subjects resume | 0.9987 | 17 | 14 | 998 | 37 |

- **Collisions hide the frames that suppress others,** so overhearing alone cannot bound the load.
- **Sending a live track to a radio for which it is silent** looked like a free second path. It duplicated the catch-up at its peak.
- **Each step of the cutoff counted as a change,** so a restarted radio was allowed to compare in only 2 of every 10 s.
- **I blamed the tracks for the lost live share, and was wrong.** With only tracks exchanged it is 0.9999, and with only notices 0.9955, although those take 21 B.
  After a merge all radios hear a different summary at once, while the channel is nearly full. Keeping old notices out of the digests changed nothing.
- **The price of a frame is a weak signal:** a threshold of 4 changed almost nothing, and one of 2 no more than the noise.
- The wait for resuming subjects took `ridges-c` from 14 to 7 B of exchange frames, and 5 kbit/s from 20 to 4 B and from 0.958 to 0.988 live (0.989 without the exchange).
- **Without any live tracks,** restarted radios with a nearly empty battery or `budget.airtime = 0.002` lost entries. They now ask for up to four, and for a small table with its versions at once.
  With that, a wait of 15 s and no comparison of tracks in a cold start, the last row became 0.9966, 206, 12 and 1,184.

### Release

| rule | failure | change |
|---|---|---|
| Any neighbor that is heard delays the release | Marginal neighbors never answer: 6 of 180 small scenarios had vanished entries | It needs three recent frames with 8 dB of margin, or 3 dB if storage is probably old |
| An offer withholds the track until an exchange frame brings it | A digest brought it, and it stayed withheld | The offered time is kept and compared |
| Any different summary rejects the statements of restarted neighbors | After a common restart, one late summary withheld everything | More than half must differ |
| Only a withheld track causes a comparison | A radio with empty storage never asked | It asks once |

## Result before the queries

Each row is one seed, and from one of the last versions.

| case | result |
|---|---|
| Ten raises during the mass departure | 99% of the maps within 3 s |
| All 400 raise at once during a departure, at a range of 1,500 m | 99% within 18 s, all within 27 s; live share 1.0 |
| `restart-old`, `restart-empty`, `all-restart` | No violation; 3, 5 and 12 B of exchange frames |
| Five radios in a boot loop | 1.2 B of exchange frames |
| Fault search, new seeds with up to 60 radios, over the last four versions | 7 of 2,195 fail: all with `vanished`, one also with `ordering` |

The code has about 2,200 lines. It replaces 1,154 lines for flags and corrections, and about 2,300 for the recovery of the two relay protocols.

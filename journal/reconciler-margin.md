# Margin for the reconciler

Models made the measurements. [docs/emergency.md](../docs/protocol.md#the-reconciler) describes the result, and [track-fetcher.md](track-fetcher.md) the design before it.
A *variant* is a scenario of the fault search under another channel seed.

## Problem

At commit fd0200a the fault tests passed by their timing. `overlapping.toml` failed on 4 of 20 new seeds, seed 96 on 52 of 200 variants, and seed 12 on 7 of 10.
Of 5,300 new seeds with up to 60 radios, 22 failed, most with `vanished`.

## Last known positions in `overlapping.toml`

Five violations in 24 runs cannot rank two designs. So an observer counted, in each second, the withheld entries that would break `ordering` if they were shown then.
That count fell by a factor of about five every 10 s, up to the deadline. **I had expected an earlier release to be safer,** since it would precede the merges; the count shows the opposite.
The problem is the speed of the catch-up, and its tail.

Traces of the failing radios showed these causes:

- Only 26% to 32% of the queries were answered, at any power. 37% of the radios lose 60% of their frames, and the nearest look best.
- A pass waited for an answer to its first range. One radio sent 20 queries for subjects 0 to 354, and none for the one that it lacked.
- Each dispute replaced the whole pass with a partial one, so the first pass never ended, and no other neighbor was allowed to add to it.
- A neighbor from the other side of a merge confirmed an old track, in a frame that 19 holders of the newer one heard.
- A version from after the boot disputes nothing, and so was not even fetched.
- After a partition, the list of neighbors is stale, and the throttle allowed one answer of seven tracks in 15 s on an idle channel.

Rows are seeds 7701 to 7724 until 675 s, each with the changes above it. The count is of entries 20 s before the first and the second deadline.

| change | count | seeds that fail | B per radio per minute |
|---|---|---|---|
| fd0200a | 35; 236 | 5 | 462 |
| Substitutes, corrections, answers at the link's power, and open queries near the deadline | 5; 93 | 2 | 491 |
| Queries cycle through the ranges; no partial passes | 61; 44 | 1 | 496 |
| Volunteers have their own queue | 21; 198 | 3 | 502 |
| Each newer version is fetched; substitutes for open queries too | 10; 188 | 2 | 511 |
| The throttle counts the neighbors that are heard | 29; 161 | 0 | 510 |
| The same on new seeds 7801 to 7824 | 8; 222 | 0 | 511 |
| With one request for all missing anchors; seeds 9001 to 9010 and 7901 to 7914 | 0; 55 | 0 | 500 |

One radio dominates a count, so single rows are within the noise; the traces decided. The scenario costs 8% more bytes, and a run without restarts none.
One version between the last two rows failed seed 9006, so the rate is a few percent, and not 0. It cannot be: a neighbor can get a newer track a second before the release.

**Substitutes broke `rebuild` after 100 restarts among 2,000 radios.** With grouped slots, answers start without carrier sense, so no substitute heard another.
Frames at low power tripled to 54 kB/s, and the backlog of gossip left 110 subjects stale on the restarted radios' peers too. There are no substitutes with grouped slots now.

## The release

| cause of `vanished` | fix |
|---|---|
| A neighbor without a clock counted as heard, although it cannot answer | Only frames that need a verified clock count |
| So did one that had been in range for 10 s | 30 s |
| At 90% loss, some of 30 neighbors are always heard | Eight unanswered queries and a low share of reports end the wait |
| An offer from the edge of the range withheld a track for good | It needs 3 dB of margin, and ends after four answers without the track |
| A moving average of summaries decided at the deadline, and changed every second | Removed. Any neighbor's statement suffices then |
| Storage looked old if all *other* radios had been silent before the crash | The own stored report counts too |

`LateContactTest` had passed only because the holder was slow, and failed 46 of 200 seeds with the faster queries. Now a late track waits until 118 s, when a neighbor that lacks it has released its own,
and a forwarded track is sent up to four times. Its two cases fail 0 and 1 of 2,000 seeds.

**Giving up after 12 fruitless queries, whatever is heard,** was simpler. But it shows an old position on a one-way link, which several tests forbid, and rightly: late is better than older.

**A backoff after unanswered queries at full power** was aimed at mass restarts, where queries take 45% of the channel. It cut the vanished entries of five such seeds by 11% to 100%,
but added 25 and 27 in two lossy ones. Not kept.

## Flags

**The requests for missed clears caused late flags.** A restarted subject's reports do not state its raise, so every radio asked for a clear that did not exist, and each request replaced its comparison.
The repetition in digests had made them unnecessary.

| failing variants | with | without |
|---|---|---|
| Seeds 42001312 and 41001235 | 14 of 80 | 0 of 80 |
| Seed 12, `rebuild` | 6 of 12 | 2 of 12; 1 of 12 with the request for missing anchors |
| Seed 32000025, `emergency`, for which they were made | 0 of 3 | 0 of 6 |

**Seed 96 returned a cleared flag, in most failing variants for good.** A backup held a provisional raise, whose subject had cleared it, lost its storage, and cleared another one.
By [the limit of lineages](reconciler.md#the-merge-of-notices) the raise wins. But most radios had held the first clear.

| option | failing variants of 200 |
|---|---|
| Before | 52 |
| Radios that remember the clear hide the raise | 46: the maps then differ, and versions move back |
| **They reissue the clear** | 0 |

That is safe only if the raise stands for no later request, so a merge with any raise now sets the merge mark. The memory has 32 entries; beyond it, the raise wins as before.

### 400 raises at once

Two of 14 seeds miss the 60 s. The notices displace reports for 15 s, the backlog of gossip then lasts a minute, and the last notices go by comparisons through it. Six seeds, with one miss:

| option | median | all maps | worst minute's live share |
|---|---|---|---|
| As it is | 8 to 9 s | 32 to over 80 s | 0.964 |
| Many notices cause extra frames only after 3 s; never | 9 to 11 s | 33 to 52 s; 31 to 56 s | 0.980; 0.943 |
| Reports carry first raises, and the notices follow as slowly as tracks | 13 to 15 s | 37 to 54 s | 1.0 |
| The same, with urgent comparisons | 13 to 15 s | 38 to 77 s | 0.873 |

The second row only moves the congestion to other seeds. The third meets the goal, but delays the typical flag by 6 s, and the repair of any later one by minutes. Neither is kept.

## Duplicate numbers

In 516 seeds from 800000001 with up to 60 radios, no entry of another subject broke `radius`, `authenticity` or `staleness`. Two seeds failed in congestion, with a capture threshold of 14 dB.
The duplicated subject was live at a wrong position until at most 47 s after the last spare stopped in 90% of the runs with a violation, and at most 323 s.

## Result

At commit 4292c1a, which also has other changes to gossip, on seeds that were not tuned on:

| measure | fd0200a | now | aim |
|---|---|---|---|
| Failures among 2,000 seeds, from 41000001 and from 51000001 | 17 | 10: `emergency` 4, `rebuild` 4, `recovery` 2, `vanished` 2, `ordering` 1 | 10, and then 0 |
| Of those, with up to 60 radios | 10 | 3 | |
| `overlapping.toml`, 20 seeds | 4 | 2: `ordering` and `rebuild` | 0 |
| `--wide`, the 34 seeds from 52000001 with up to 400 radios | 5 | The same 5 | 0 |
| 24 large rosters from 700000001, at an earlier commit | | 5; four have over 600 radios | 0 |

These failures were not traced. The reconciler did not shrink: `reconciler.cpp` and `anti_entropy.cpp` lost a quarter of their lines to files with one job each, and the rules that were removed are about as long as the new ones.

## Open

- **A backlog of gossip suspends all requests for tracks, and can last over 120 s.** At commit 4292c1a, seed 9010 of `overlapping.toml` breaks `outdated` so: a radio overhears the newer version five times.
  Allowing a request for up to two tracks, at once or after 60 s, fixed that seed, but seed 9007, which is at the channel's capacity, then broke `rebuild`.
  Both pass since commit 8439ccd, with which digests repeat silent tracks for longer. The suspension remains.
- **Collapses of gossip** cause half of the remaining finds: seeds 44005558, 45001604 and 45001147 have a path loss exponent of 2.5 and a capture threshold of 14 dB.
- **Mass restarts there** (31000225, 45000785): queries and comparisons fill half of the channel, and the backoff above did not end that.
- **A track that reaches a neighbor in the last seconds,** or after its last contact (42002866, 45000099).
- **Lost requests.** In seed 42004684, a radio raises its flag a second before a mass restart with old storage. In 45001059, a restart undoes a clear that was made without time and never acknowledged.
- **A provisional raise returns for a few seconds** if no radio has held its own clear (42003222, 43001372). A bound from the time of its reception would need its age on the air.

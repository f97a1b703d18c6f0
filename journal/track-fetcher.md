# Catch-up after a restart, and a bound on the reconciler's traffic

This is the first design; [docs/emergency.md](../docs/protocol.md#after-a-restart) describes the present one. [reconciler.md](reconciler.md) has the comparisons that it builds on.
The reconciler costs more over ridges than before.

## Problem

With coded gossip, `overlapping.toml` had 11 to 38 `ordering` violations and 800 to 1,100 vanished entries per seed, and 100 restarts among 2,000 radios missed `rebuild`.
A trace of each exchange frame showed why. A comparison has four steps and pauses of up to 30 s, and a frame between two reports held seven tracks.
One radio chose a neighbor with 60% loss, waited 26 s twice, and had fetched 100 of 350 tracks at its deadline.

A scored link loses at most 30% of its frames, so the radios with the worst links have no connected neighbor. The task is to find a good peer early, not to survive 60% loss.

## Queries

A query states exact versions, and each answer covers a range by itself. That is two steps, and a lost frame delays only its range.
Rows are seeds 9001 to 9005, ending at 740 s, each with the changes above it. Coded gossip was retuned meanwhile, and small changes move these counts by a factor of two.

| change | `ordering` | vanished |
|---|---|---|
| Comparisons only (three seeds) | 67 | 2,861 |
| Queries to the six strongest neighbors, live tracks included | 27 | 902 |
| Bystanders add newer tracks; a last pass at full power; times coded in rounds; a report after the boot disputes no confirmation | 0 | 53 |
| Backoff after failures, and no last pass at full power | 18 | 124 |
| A pass continues with another peer; backoff of at most 4 s; a late offer does not block; the pass at full power again | 0 | 18 |
| Evidence holds for each newer track; no backoff near the deadline | 0 | 0 |

- **Stalling on one peer cost more than any loss.** Near neighbors with 60% loss look best by signal strength, so each failure costs a peer 18 dB of priority.
- **An offer is no evidence by omission.** With `budget.airtime = 0.0012`, an offer to the previous boot arrived 100 s late and confirmed an old track.
- **A pause across the deadline released every stored track,** because the view was updated before the timers restarted. 7 of 15 variants of one seed had that; no fixed seed did.
- **The last seconds remain a race.** A peer that is catching up too is asked until the deadline, and forwards up to eight later tracks unasked. With a holder that meets the newest track
  27 s before the observer's release, 1 of 200 seeds still fails (9 before); with 9 s, 9 of 200. `LateContactTest` has 2 s, and passes only because the holder rarely learns the track that soon.

### 2,000 radios

| change | `rebuild` | restarted radios with vanished entries |
|---|---|---|
| Queries as above | 69,785 | 30 |
| Frames of 255 bytes; after two deferrals, a low-power frame starts together with the long slot | 1,637 | 6 |
| It does so at once; queries from 2 s after the fix; keyframes are counted among the neighbors' own frames only | 1,035 | 1 |
| Answers are throttled less, and failures do not escalate to full power | 0 | 0 |

A receiver is locked to the first frame that it hears, so a frame that is sent regardless in the middle of a slot is always lost. At the slot's start, a near sender wins by capture.
Digests were changed in the same period to leave these tracks to the queries.

With a round of 25 s, seeds 1 and 7 failed again, with 38 and 37 `rebuild` violations. The queries were not the cause: the traced subject of each seed was stale on almost every map.
Its report in a shared short slot had reached at most two neighbors, so its later steps applied nowhere. While the queries filled the channel, the subject of seed 1 waited 87 s for an extra frame.
It sent no keyframe, because it heard its neighbors. Where slots are shared, a report without an echo is now always followed by a keyframe, and both seeds have no violation.
Apart from the first reports after a boot, at most 6 of 800 reports per 10 s lack an echo, even in that backlog.

## Load

The first version turned mass restarts into collapses: 50 kB of queries at full power in 20 s, and a live share of 0.4 in search seed 31000225.

| bound | result |
|---|---|
| Overheard frames postpone queries | None: collisions hide them |
| Backoff after unanswered queries on a busy channel | 0.82 live there. Where interference reaches beyond carrier sense, the channel looks idle |
| An interval from the number of keyframes in the first rounds, which are the radios that restarted too | 0.999 live there. Volunteers and echoes were not bounded: 120 kB in 20 s in seed 32000025 |
| **A throttle from the share of the neighbors' reports that arrive** | Seed 32000362 from 0.83 to 1.0 live, and 32000025 from 0.54 to 0.89. It starved radios at the fringe, and partitions, whose neighbor lists are stale |
| **... only while unslotted frames arrive or the carrier is busy; per kind; shorter at low power; none for the last few subjects** | Seed 12 passes on 8 of 8 variants. 32000025 is at 0.78 to 0.82 live |

## Silent tracks after a merge

`outdated` failed on every seed of `overlapping.toml`, with 4 to 28 pairs. I first blamed the pacing, and shortening it changed little.
Under congestion, late subjects keep resuming, so the suspension for a merge lasted 120 s. It now ends after 20 s. Summaries then differ everywhere and single out nobody,
so radios also act on the exact versions that they overhear, and every holder may answer a request. 0 to 2 pairs remain, on about one seed in five.

Flooding each changed track, and four times as many comparisons after a merge, gained nothing and brought vanished entries back.

| exchange frames, B per radio per minute, seed 502 | |
|---|---|
| `reference` and `range-1500`, 900 s | 0 |
| `ridges-c`, 900 s with the departure | 66; it was 7 |
| `ridges-c`, the five minutes from 300 s | 98; 23 with the old limits |

Driving over ridges is a series of real merges. A token bucket for such comparisons, and the old limits outside merges, saved under 10% there and failed `outdated` elsewhere. Promises come first, so the cost stays.

### In digests instead

After all of that, `overlapping.toml` still failed on 4 of 14 seeds, with `rebuild`, `vanished` or `outdated`. During its merge, exchange frames were 40% of the bytes. Each radio then finds other subjects silent, so comparisons mostly move
tracks that are about to resume. The five that matter, of dead radios, need only one reception per radio in 120 s.

| during a backlog | seeds that fail | mean of the worst minute's live share |
|---|---|---|
| Comparisons as before | 4 of 14 | 0.975 |
| Bitmaps worth more; a wider slack at once | 4 of 14; 2 of 14; together 4 of 12 | 0.979; 0.976 |
| A tenth of the comparisons | 3 of 12 | 0.986 |
| Fewer requests and volunteers for large differences too | 7 of 16 | 0.988 |
| No comparisons | 14 of 14, all with `outdated` | 0.997 |
| **No comparisons, and one random silent track in each digest** | 0 of 16 | 0.984 |
| Two tracks, from half as many contenders on | 3 of 16 | 0.921 |

Those seeds include the ten of `FaultSeedTest`, so they are no independent check. Two more causes were traced on them:

- Seeds 9007 and 9010 have a weak section, whose few suppliers paid for a silent track in each extra frame. With the track only in owners' frames, 0 of their 10 timing variants break `rebuild`, against 5.
- In seed 5008, four disputed subjects kept a radio in partial passes until its deadline, so it never asked the one holder of 13 others. One whole pass at full power now follows an answered partial one.

On the new seeds 7701 to 7720, 4 of 20 still fail: three with `ordering` (one of them also with a wrong flag) and one with `vanished`. So a change of timing can still turn one of the ten in CI red.
The fault search fails 17 of 2,000 new seeds from 41000001, against 20 before: `vanished` 11, `recovery` 5, `rebuild` 4, `emergency` 2 and `ordering` 2.

## Notices

- A raise and its clear differ in their hashed versions, which took four steps. Notices without a lineage are hardly longer than versions, and are now sent in their place.
- A late radio that holds a first raise which later reports no longer state asks all neighbors for the clear. Variants of seed 32000025 with a late clear fell from 5 of 5 to about 1 of 5.
  A subject that has restarted does not state its raise either: without a backoff and a limit of eight subjects, those requests displaced the comparisons.
- 400 raises before the first fix kept the maps at 31% live. Their reports state the flags, so the long notices now spread at the pace of tracks, and the maps are live after 90 s.
  Doing that at any time delayed a raise that no report stated by over 120 s, so it applies only after a boot.
- Counting a copy of a flooded notice as several while collisions hide most, and forwarding by few radios, cut the late flags of seed 33000569 from 25,000 to 9,000. It still collapses.

### A radio that has missed hundreds of clears

In seed 32000025, radio 1 boots at 90 s with about 100 outdated raises, and must lose them by 210 s. It received few of the dozen unslotted frames that a comparison takes,
and its own attempts were up to 27 s apart, but it heard two or three digests a second. So with more than 32 notices, all who overhear bucket hashes repeat the differing ranges in their digests.

| change | variants with a late flag | last outdated flag |
|---|---|---|
| Comparisons only | 6 of 10 | after 215 s |
| One digest repeats any range after a different slot summary | 1 of 10 | 217 s |
| All digests do so for 20 s after any different hash | 0 of 2 | 128 s, but the live share fell from 0.78 to under 0.70 |
| Each differing range is repeated once | 2 of 5 | 229 s |
| ... and the radio sends its hashes at full power, without backoff on a busy channel | 0 of 5 | 171 s |
| Differing ranges are repeated for 20 s, without that | 0 of 15 | 198 s |
| Both | 0 of 15 | 145 s |
| **Both, for 15 s** | 0 of 15 | 173 s; the median is 123 s |

The live share of the first 215 s falls from 0.83 to 0.79. Seed 12 failed on 3 of 10 variants before, on 3 with 20 s (its own seed among them), and on none with 15 s.
I chose 15 s on those variants, and that difference was chance. On ten new variants each:

| failing variants | before | after |
|---|---|---|
| Seed 32000025, `emergency` | 6 | 0; the last outdated flag at 181 s |
| Seed 12, `rebuild` or `vanished` of a few radios | 1 | **7** |

So the repetition delays the catch-up of tracks after that mass restart; the cause was not traced. A limit of 30% of a digest left 4 of 10, the old backoff 6, and repeating only below 50% reception 7 of 15.

The later work on margins, with the present figures and open cases, is in [reconciler-margin.md](reconciler-margin.md).
It replaced the partial passes, and removed the requests for missed clears.

# The cost of restarts, merges and ridges

Models made the measurements. B is bytes per radio per minute. Tuning used seeds 1 to 4, and 9001 to 9010 of `overlapping.toml`.
Ridge rows are single runs of 900 s, which differ by about 3%. A merge's time differs by about 4 s between means of four seeds.
Load control and the queries changed meanwhile, so compare only within a table.

## The problem

At commit fd0200a, 99% of the maps were live 57 s after a merge, five boot loops cost 165 B, and ridges 403 to 505 B. Counters in the senders gave this, on recorded movement:

| B | `ridges-a` | `ridges-b` | `ridges-c` |
|---|---|---|---|
| Total | 436 | 323 | 458 |
| Bitmaps and lists | 129 | 89 | 159 |
| Steps and parity | 80 | 54 | 127 |
| Anchors | 51 | 25 | 32 |
| Comparisons of silent tracks | 70 | 63 | 25 |
| Missing sets | 2 | 1 | 2 |
| Of the total: extra frames that were due at once, mostly for overdue anchors | 97 | 57 | 80 |

- **Comparisons are what grew since f511c51.** Without them `ridges-a` and `-b` cost 356 and 268. No keyframe followed the start.
- **Ridges are a series of merges.** Each radio of `ridges-a` gets 65 missing anchors a minute, and one anchor on air serves 5 radios. In a merge on flat ground it serves 5 too, among 100 neighbors.
- **A merge is 96% complete after 15 s.** The rest are radios that lack a few anchors. Each asked one neighbor, and both waited for an extra frame among a thousand contenders.
- **A restarted radio asked as each step arrived,** and every subject in range answered for itself, with a frame for one anchor.

## Changes that gained

| change | without | with |
|---|---|---|
| An old baseless report no longer causes a request at once; the mean of three ridges and a merge | 300 B | 284 |
| One missing set to a named neighbor (`AnchorRequester`); 600 s with boot loops, 480 s of a rolling restart | 158 B; 293 B and 31 s at p99 | 151; 267 and 26 s |
| Single requests pause while anchors arrive; `ridges-a`, `-b` | 362, 257 B | 348, 249 |
| A set may have 15 bits per baseless step, not 40; the same | 347, 247 B | 324, 239 |
| No request for a step that awaits no base; a merge, two seeds | 192 B, 60 s | 186, 54 s |
| A report that an anchor has skipped counts as held in a plain digest | | Within the noise by itself |
| **Among over 30 contenders, any holder answers;** a merge | 50 s | 31 s |
| ...but not while 4% of the subjects lack two rounds; the worst minute of `overlapping.toml`, seeds 9007 and 9010 | 0.87 live, with `rebuild` | 0.95, without |
| An anchor that skips a step is passed on; those seeds, 9002 and a mass restart at six hops | 1 to 3 of 4 runs with `rebuild` | 0 of 8 |
| Queries with recent storage are a third as frequent; 200 restarts at six hops | 0.990 live, 593 B | 0.997, 542 |
| Silent tracks from the reconciler are passed on as anchors; two ridges with dead radios, and one without | 69 of 370 B for comparisons, 7 `outdated` | 46 of 358, 3 |
| The threshold for a digest in the own slot falls with the square of the share that reports; `absent-1600` | 27.8 B | 25.5 |
| No substitutes for a long query in grouped slots, where there are now none at all; the busiest minute of 100 restarts among 2,000 | 1,421 B, 10,651 `rebuild` | 643, none |
| Digests repeat silent tracks for 120 s after a backlog, not 60; `overlapping.toml`, seed 9010 | 2 `outdated` | None on its 11 seeds in CI. That was chosen on this seed, and may be chance |

The subject itself now answers only an old request. That was not measured by itself.

**Why any holder should answer.** Under contention every own slot has a digest, so one of 50 holders sends within a second, without contending. I had assumed that congestion needs fewer
responders. It does once steps are late: the repeated answers then displace them, and more anchors are needed.

**Why a skipping anchor is passed on.** Behind the weak section of `overlapping.toml`, a subject was stale for a minute on half of the maps, although its anchor had crossed.
Its first receivers still had a base, so they did not forward it, and they held no step to offer.

Grouped slots keep single requests. Sets and forwarded anchors added 10% to the second minute of a cold start of 2,000 radios.

## What failed

| attempt | result |
|---|---|
| Compare tracks only after a neighbor has differed for 28 or 43 s | 20 to 30 B fewer over ridges, but 107 to 209 `outdated` entries instead of 13 |
| Wider spacing of comparisons, after the forwarding above | 18 B fewer, 28 `outdated` instead of 3 |
| Subjects count as silent 45 s later | No gain: a crew is out of contact for minutes |
| Shorter bitmaps in digests that only request | No gain. They repair the last steps before a separation, so comparisons rose by 20 B |
| No forwarding of anchors | 15 to 30 B more over ridges |
| Anchors limited to 30 or 40% of a frame | Up to 20,000 `rebuild` violations in `overlapping.toml`. I had expected them to starve the steps |
| A quarter of the attempts for extra frames | A merge takes 105 s |
| An anchor in answer to a request for a step that is three rounds old | No gain |
| Repeating a missing set without new evidence | No gain |
| A longer memory in the model of long bitmaps | No measurable gain, on `absent-1600` either |
| Twelve constants of the urgency, the sites and the planner, one at a time | Within 2%, but for the factor for few neighbors: 6% fewer bytes, for a radius 12 m wider at p95 |

`StartupExchange` and `TrackFetcher` both stay. The first serves many restarted radios with one answer, and needs no peer with a complete map. Only the second states versions, which the release of a stored position needs.

## Result

At commit 97ee0ccb, on seeds 301 to 303. The earlier figures are from other seeds, but for `ridges-a`. [docs/results.md](../docs/results.md#recovery) has the other cases.

| measure | before | after | aim |
|---|---|---|---|
| 99% of the maps live after `partition-heals.toml` | 57 s | 28 to 35 s | 45 |
| The same after a cut between east and west, at 2,500 and 1,500 m; seeds 301 and 302 | | 24 s; 30 s | 45 |
| One restart at six hops, p99 | | 15 to 18 s | 30 |
| Five boot loops | 165 B | **155** | 140 |
| `absent-1600` | 27.8 B | **25.5** | 25 |
| The built-in `ridges-a`, `-b`, `-c` for an hour | 516, 403, 471 B | **443, 328, 363** | 318, 260, 324 |
| `ridges-a`, mean live share | 0.9928 | 0.9911 | 0.995 |
| 200 restarts at six hops among other faults, with a lead of 5 ms; seeds 301 to 304 | | **One seed has 3 `rebuild` violations** | None |

Four of the fault search's seeds 47000001 to 47000250 failed, all with 200 radios or more. The three with `rebuild` fail at fd0200a too.

## What stands in the way

- **Boot loops.** A boot costs about 500 anchors of 4.2 B in frames of 65 B, and 140 B allows 2.3 kB per boot. Steps from the stored tracks would cost 0.5 kB, but no step may apply to a stored track.
- **A repeater on a 10 m mast that restarts every 75 s** at six hops raises 216 B to 308, and to 257 at fd0200a. It estimates many contenders, so all its neighbors answer, hidden from each other.
  Naming a responder in the first 60 s gave 235 B. That is not applied: `overlapping.toml` then broke `rebuild` on seed 9007.
- **Ridges and absent radios.** Three quarters of a bitmap's entries are subjects that nobody in reach holds: 0.6 bits each, 12 of the 25 B of `absent-1600`. Omitting them needs a set on which sender and receivers agree exactly.
- **`roster-100`** sends four extra frames of 33 B per radio and minute for its median radius of 60 m. No recovery traffic is involved, nor on `roster-1000`, where anchors and comparisons are 1 B.
- **The weak section of `overlapping.toml` is still near its capacity** on seeds 9007 and 9010: the worst minute is 95% live. So is a restart of 200 radios at six hops among other faults, where exchange frames are half of the bytes.

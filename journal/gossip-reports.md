# Reports and needs in gossip mode

This continues [gossip.md](gossip.md).

## Problem

37 of the seeds 50001 to 60000 failed, and the reference workload over real ridges had 118,501 `rebuild`
violations in 600 s. I had blamed the channel's capacity. A trace of what each frame carried, and of how
many of its items were new to each receiver, showed defects instead:

- **Up to 33 of about 120 uplinks per cycle had no report.** An anchor 40 km from the origin, or a driver's
  delta with attributes, did not fit into six bytes. Those reports went to the contention slots, of which
  under 7% reached a neighbor on a weak link. The missing echo then restarted the chain with another anchor that did not fit.
- At the highest congestion level, anchors still took 40% of the bytes. Alighting, a stale velocity and each
  change of level forced a new fix.
- A renewal cost 14 bits, since each frame's models started from the priors of the sweeps.
- A radio at the fringe owned many slots, but listed no silent subjects in them during a backlog. Its
  neighbors never learned what it lacked.
- Over ridges, one member of a crew has the link to the next. It canceled its updates when any other member had sent them.
- Radios that were never switched on counted as late, so any backlog held the level up for good.

## Method

Single runs of a failing seed are too noisy to compare. I drew all factors at random for each run, 60 to 240 runs
per experiment, and fitted their effects by least squares with one intercept per scenario. The measure is
the decimal logarithm of 1 plus the `rebuild` and `recovery` counts. *Fields* are 10 to 20 failing seeds, most
with radios spread evenly. *Crews* are the terrain workload and `overlapping.toml`, at first also the camp and the late joiners.

## Effects alone

Negative is better. The standard error is 0.10 to 0.18 for fields, and 0.2 to 0.4 for crews.

| change | fields | crews | kept |
|---|---|---|---|
| The highest level while catching up during a backlog | -0.49 | None | Yes |
| Priors for gossip frames | -0.35, -0.42 | | Yes |
| Claiming to be aboard for 120 s after alighting, from level 3 | -0.26 | | Yes. It widens the median radius of those runs 1.6 times |
| No drift from slack level 12 | -0.25 | | Yes |
| Renewals in uplinks | -0.24 | | Yes |
| A bare anchor for a report that does not fit | -0.24 | | Yes |
| An anchor instead of a delta whose base is doubtful | -0.18 | | Yes |
| Overheard renewals do not cancel the need for an anchor | -0.14, none | | Yes |
| Anchor cells relative to the frame's earlier ones | -0.11 | | Yes |
| Anchors before renewals of the same age | -0.63, -0.10 | -0.20 | Yes |
| A turn by the weight of the urgent updates, not their count | -0.70 | None | Yes |
| Turns for neighbors from 8 dB instead of 14 dB; from 16 instead of 24 | None | -0.53; -1.19 | 10 dB |
| An owner in a crew leaves the first turn to others unless it has much to send | +0.24 | -0.84 | With six near neighbors |
| A relay ignores the frames of listeners | None | -0.23, and a third fewer entries that are not live | Yes |
| All needs from the fringe | 13 points fewer failures on 11 seeds with such an observer | | Yes |
| The fringe lends its slots | 6 points fewer, within 1 standard error | | Yes |
| Last known positions after live reports | -0.15 | | Yes |
| No extra slots for relays under congestion | -0.43, none | +0.76 | No |
| Gossip slots instead of most long contention slots | -0.23, none; 20% fewer bytes | +0.41 | No |
| Slots of 255 bytes | +0.83 | | No |
| Limiting each crowd to a quarter of a contender per slot | +0.6 in one run per seed | | No |
| A request probability by the number of needs; a higher priority for the fringe's requests | None; +0.28 | | No |
| Later chain restarts; fewer claims at a start; sparseness kept across anchors, or sent in them | None | | No |
| Volunteering for a neighbor's unmet needs; 20 more relays before gossip | None | None | No |

## Wrong guesses

- **I expected receiver-driven access to be the fix.** A starved radio set a flag in its track, won a third of all
  slots, and named a server for them in polls. On the first attempt it cured four seeds with one observer at the edge. But
  in wide fields hundreds of radios were starved, and 1.6 times as many entries were not live. Once reports fitted and were
  cheaper, it gained nothing. Lending a radio's own slots keeps the useful part in 20 lines.
- **I tuned on fields alone for half an hour.** Without extra slots for relays, and with gossip in the contention slots,
  the failing seeds improved. The terrain's live share fell from 92% to 87%, and `overlapping.toml` began to fail. Crews
  need their relays and the replies that cross a gap. All later experiments ran on both sets.
- **Distance cannot decide spatial reuse.** At the highest level a driver's position is off by up to 3 km, five times the
  range of the hardest seeds. Sending blindly in a distant owner's slot gained nothing.

## Last known positions

Eleven of the 37 seeds failed only because a radio withheld a stored position. It had overheard a report
without its base, so it knew of a newer track, but no neighbor was steady enough to answer.

| rule | result |
|---|---|
| Show on time if no neighbor is steady | Cures 9 of the 11. |
| Under a congestion level, require an answer instead of unanswered queries | `ordering` on the worst seed falls from 419 to 20, and `vanished` rises from 64 to 438. A withheld position is late, and an older one is wrong, so this stays. |
| Withhold while first reports keep arriving | Up to 193 `vanished` on three seeds, and no seed fewer with `ordering`. Not kept. |
| Delay a first track that arrives after the catch-up, and restart the timers after a pause | Cures the one small seed with `ordering`. |

The test of the last rule showed another gap: a listener that had caught up in isolation never got the
last known positions afterwards, because only relays compared them. It now asks when it overhears that comparison.

## Results and costs

| measure | before | after |
|---|---|---|
| Failing seeds of 10,000, each on a new range | 37 | 10 |
| `rebuild` violations over real ridges in 20 minutes | 45,856 | 0 on three seeds |
| Full view after all 400 restart, p99 | 80 s | 35 s |
| Seeds of `overlapping.toml` with `ordering` | 1 of 23 | **4 of 20** |
| Healed partition fully live, p99 | 41 s | **65 s** |
| Bytes in ten minutes with 50% and 75% driving, one run each | 298, 312 | **438, 460** |
| Mean foot radius p50 with the cluster's host failures, simulated | 103 m | **122 m** |

The first five rows compare different seeds. I did not trace the four regressions. My experiments scored `rebuild`
and `recovery`, and had too few `ordering` failures to show a change in them.

## What remains

- Hundreds of drivers form a halo around a crowd, with three or four neighbors each on links of 3 to 5 dB. With a path
  loss exponent of 2.5 to 3, any frame in the crowd destroys those links. A radio there gets three or four frames in 20 s, and needs twice that.
- When all 400 radios raise their flags and restart, notices take a third of each frame.
- The emergency check can be wrong. On seed 53365, every radio lost the second raise of a flag. Old storage then showed
  the first raise, which armed the check again, and the stored clearing between the two won. The check stays as it is.

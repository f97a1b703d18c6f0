# Coded gossip under the fault search

Models made the measurements. B is bytes per radio per minute, and a seed is one of `ridgeline fuzz`. Other changes landed between the rows,
so compare only within a row. **Congested runs are chaotic:** one run's stale share varies by a factor of two with any change of timing.

## The problem

At commit f511c51, 19 of 725 seeds failed, and five of those collapsed for good, at 15% to 74% live. All 11 with `rebuild` had over 100 radios.
Their traces showed about 100 extra frames a second on 27 slots, and a collision in 90% of the receptions. The busy share read 0.1, because it counts received frames.

## Causes and fixes

| cause | fix | without | with |
|---|---|---|---|
| Nothing bounded the rate of extra frames, and a sender's own rate raised its access gain | `ContentionEstimator`: an owner's digest states whether its sender contends | Seed 32000090 0.60 live at 2,400 B; 32000091 0.88 | 0.9999 at 510 B; 1.0 |
| Each frame was 90% missing set, so no anchor answered it | The interval of the sets grows with the contenders | Seed 32000025: 34,380 `rebuild` violations | 3,269 |
| Parity is sized for the known lack. In congestion most receivers lack more, and decode nothing | Plain payloads gain weight with the contenders | Seed 12 0.9908 live; 32000279 0.950 | 0.9998; 0.993 |
| A backlog is served oldest first, so frames carried reports that were stale on arrival | A window of 3.5 rounds, not 4.5 | Geometric mean stale share of 12 runs 5.8e-4 | 4.6e-4 |
| Hundreds of holders each repeated the start of one backlog, and requesters outranked their only supplier | Attempts go to recent senders, and priority to holders of requested reports | The same for `overlapping.toml` and two seeds: 4.8e-3 | 2.0e-3; 10% fewer bytes in 14 other runs |
| An extra frame destroyed the digest of the slot's owner | A saturated radio prefers slots with a distant owner | 1.6e-3 | 1.2e-3, within the noise |
| After a merge, each failed anchor request cost about 10 s, and a new report restarted its wait | An old baseless report is named too, and answered at once | 99% of 400 maps live after 54 s | 46 s |
| Two devices with one number left different tracks with equal steps | `TrackComparator` | A wrong live position for good | Right within 70 s in 19 merges of 7 radios; 1 to 2 B at an interval of 10 s, which is now 20 |
| Radios without a fix requested the missing reports, and those frames vetoed their neighbors' time correction | They send no extra frame after a round without an owner's frame | Stale for about 60 s | At most 15 s |
| A relay of setting mismatches was repeated only after a minute | Repeats at a doubling interval after a change | Its six-hop test failed on 6 of 40 seeds | 1 of 80 |

The estimate costs nothing measurable without faults: 118 and 119 B on `reference`, 232 and 231 on `range-1500`, and 216 and 212 on `roster-100`.

### The estimate

| option | result |
|---|---|
| A fixed wait of 20 or 60 slots, without the access gain | Ends the collapse of four seeds, which showed the cause. It would slow every idle mesh |
| Count the owners' frames that state contention | No effect on seed 32000090: extended frames destroyed those too |
| Their share, times the neighbor count | Jammed radios heard nothing, estimated 0, and kept sending. No factor suited both dense and sparse meshes |
| **That, with a prior, divided by the square of the share of the owners' frames that arrive** | Kept |
| Multiply it by the price of a frame | No gain |

### The comparison of tracks

A periodic keyframe would bound the error, but not end it soon, at about 1.5 B for ten minutes. Binding the parity's checksum to the tracks fails for receivers without a base.
Two sums modulo a prime locate one differing track in 32 bits. At first they covered only the entries that a digest had anyway, and 7 radios needed up to 435 s. A due checksum now forces a digest with a bitmap.

## What failed

- **Only the named responder serves old requests.** It took seed 32000279 from 0.947 to 0.980 live, but ridges from 0.999 to 0.97 to 0.99: the strongest holder of one report lacks the others.
- **A random share of the neighbors serves a request.** No gain for steps, and up to 30 times the `rebuild` violations for anchors and missing sets.
- **Dropping the sites' demand for old reports** took seed 32000025 from 0.89 to 0.51 live.
- **Anchors in place of old steps under congestion,** in three forms. An anchor costs about six steps, so the backlog grew.
- **Bare reports in place of the owners' digests,** to clear the slots for bridges, doubled the stale share. Those digests carry most of the traffic across weak links.
- **I took the overload for one regime.** Sparse meshes need a far lower rate of attempts, while dense ones with many drivers lack throughput, and lose from it.

## Open

- **`overlapping.toml` on seeds 9007 and 9010** breaks `rebuild` in about half of the runs that differ by 0.01 to 0.2 points of loss. Between 4 and 6 km along the perimeter, the mesh carries less than the stream of reports for two minutes,
  while 150 radios lose 60% of their frames. The median age of one starved subject was 25 s before that cut and over 100 s behind it. About 25 settings, and more frequent missing sets, did not change the rate.
  [Fewer comparisons](track-fetcher.md#in-digests-instead) later did.
- **A sparse mesh in one interference domain** (seeds 30001635 and 30003230) still collapses. A jammed radio there hears only its few strong neighbors, and all their frames, so it has no evidence of the others.
- **Restarts cost about 1 kB of anchors each,** in frames that are half framing, because a radio asks as each step arrives. Batching the requests was not tried.

## Result

At commit a2c9753, on seeds that were not tuned on:

| measure | result | aim |
|---|---|---|
| Failures among 2,000 seeds from 35000001 | **20:** 7 of the 1,745 with up to 60 radios, and 13 of the other 255 | 10 |
| Their kinds | `vanished` 10, `emergency` 9, `rebuild` 5, `recovery` 5, `ordering` 1, `outdated` 1 | No `radius`, `authenticity` or `staleness` |
| 300 seeds from 36000001, with a transmit lead of 5 ms | 2 | |
| 99% of 400 maps live after `partition-heals.toml`, seeds 201 to 203 | **48 to 53 s** | 45 s |
| A rolling restart; three partitions of 70 s; five boot loops, for 30 minutes on seed 1 | 190 B; 170 B; **165 B** | 200; 170; 140 |

All five seeds with `rebuild` have over 130 radios, and a path loss exponent of 2.5 or a capture margin of 14 dB. One of them, 35001708, collapses to 42% live.
They were not traced.

# A sector table for the bitmap, and a retuned trigger

Models made the measurements, in the simulator, on recorded movement and real terrain unless a scenario is named. B is bytes per radio per minute.
Seeds 1 to 7 tuned, and 401 to 403 judged. *Age* is the mean age of the scored entries. The standard accuracy allows about 9.8 s, and the hard one 12.6 s.
Other changes landed in between, so compare only within a row. Over ridges, single runs of one design differ by 10% and more.

## The problem

At commit 6108c66c, from 120 to 900 s on seed 1, with each digest traced to its receivers:

| | `reference` | `range-1500` | `ridges-a` | `ridges-c` | `roster-100` |
|---|---|---|---|---|---|
| Digests per radio and minute, in own slots / extra | 1.84 / 0.05 | 2.26 / 1.03 | 2.19 / 2.38 | 2.22 / 3.50 | 1.92 / 4.19 |
| B for digests, with the framing of extra frames | 61 | 151 | 271 | 366 | 146 |
| Bits of names per digest, and of those the bitmap's *held* flags | 85, 76 | 149, 128 | 195, 104 | 221, 139 | 54, not split |
| B in digests that gave nobody a new step | 0.3 | 1.6 | 46 | 45 | 12 |
| B in digests that gave one to at least nine receivers | 60.5 | 141 | 163 | 232 | 86 |

On flat ground, hardly a frame is useless, and 93% of the receivers that need a parity frame decode it at once. The useless frames over ridges mostly carry anchors and requests.
So the largest removable cost was the names: a fifth of all bytes on `reference`, a third at six hops, and over 40% over ridges.

## The sector table

Whether a radio holds a report depends on where its subject is. The prototype coded that with the positions on the map, which both ends must then agree on.
After each merge they do not, so 70 to 80% of its digests over ridges fell back to the plain code.

What the code needs is only who is near whom, and that changes in tens of minutes. So one radio publishes it as one object of 200 B, and agreement is about one version number instead of 400 tracks.
Each epoch has one possible author, so the epoch names a table in 1 to 7 bits.

Bits of *held* flags per digest, offline on the traced bitmaps:

| code | `reference` | `range-1500` | `ridges-a` | `ridges-c` | `singles` | `line-45km` |
|---|---|---|---|---|---|---|
| Adaptive, as before | 74 | 126 | 105 | 133 | 61 | 133 |
| The last three bits of the sector, and the last of each adjacent one | 53 | 63 | 53 | 84 | 57 | 51 |
| Also the running share of all sectors | 50 | 61 | 50 | 82 | 52 | 51 |
| Also the sender's sector | 48 | 59 | 49 | 81 | 52 | 49 |

The constants in `sector_model.hpp` are a logistic regression on seven runs that used the table, rounded. That fit added the length of a sector's run, for up to 3 bits.
On flat ground, 32 sectors gave 15% longer bitmaps than 16, 64 gave 30% or more, and 12 about equal. Iterating the centers, sectors two apart, and the subject's previous round each gained about 2 bits or less.
A table that was seven minutes newer gained nothing.

**Safety.** A duplicate radio number can give an epoch two tables, and the wrong one decodes to wrong indexes. Everything that does not depend on the table now precedes the bitmap.
The checksum of parity covers the indexes. A plain payload has no checksum, so it states the table's 16-bit hash.

## Each change by itself

| change | without | with |
|---|---|---|
| The table, with its first model. B from 120 to 600 s, its transfer included | `reference` 107, `range-1500` 199, `ridges-a` 364 | 105, 179, 324 |
| The same for names alone | 20, 61, 151 | 15, 35, 107 |
| Chunks in rotating order, and from radios that hold only some | The author's neighbors starved on the last chunks for 80 s | All have the table after 20 to 40 s |
| A dead zone for replacing a table | A new one every 15 minutes, for 2.5 to 4.5 B and no shorter bitmap | Not measured alone |
| No chunks among over 60 contenders, and a sender uses the table only if its bitmap gets shorter. `overlapping.toml`, six or seven seeds | 484 B, 0.9979 live. Without any table: 462 B, 0.9991 | 471 B, 0.9990 |
| A report's wait starts at 1 s, with half the weight | `range-1500` 171 B at an age of 11.65 s | 166 B at 11.59 s |
| Suppliers weigh twice as much. From factorial designs | | 0.53 s younger for 3.6% more bytes on flat ground; 0.72 s for 3.7% over ridges, at 2.5 times |
| The urgency rises up to sixfold near the latency of the standard accuracy | `range-2000` 127 B, radii 65 m on foot and 623 m aboard | 145 B, 60 and 583 m. `reference` and `range-1500` are unchanged |
| Twice the weight over ridges, now reached by a factor of up to 3 near the latency of the hard accuracy | | 0.64 s younger for 2% more bytes |
| A keyframe counts a third toward the backlog. B in the first 160 s | `reference` 226, `range-1500` 326, `singles` 414 | 163, 281, 319. The maps are full 2 s later, and up to 11 s over ridges |
| The urgency of a small roster grows with the power 1.25, not 1.6. Measured at 1.2 | `roster-100` 222 B | 200 B, with the same median radius |
| Removed: a weight per bit, and a head start for requested reports | | No measurable change |

## What failed

- **Sending less over ridges costs more.** In a design of 29 factors and 112 runs, no cheaper-looking setting saved over 4.2%, and most added bytes and latency: shorter bitmaps, a wider reach tolerance, dropping old demand sooner,
  not passing anchors on. Late reports are named for longer, and then replaced by anchors.
- **Higher thresholds on flat ground** buy little. With four times the threshold, `reference` saves 5% and `range-1500` 7%, and both lose their accuracy limits. Each report is still sent about 14 times.
- **Steps instead of anchors** for gaps of three or four rounds, with a window of five: 366 B against 372 B over ridges.
- **Smaller parity margins,** a superlinear population weight and a slower decay of the supply were no better at equal age.
- **The table among 100 radios** gained 1.5%, since the hash costs what it saves. **Among 2,000** it cost 3 B and gained nothing, because it was off during a backlog. Batches do not use it.
- **Wrong guess: a longer fallback would cure the table's harm under overlapping faults.** It did not. A random partition makes the bitmap independent of position, and the model is then worse than none.
  The busy share did not detect that overload either. A limit of 10 contenders did, but kept the table from ever spreading over `ridges-c`: 580 B against 415.

A test of leap corrections failed in 1 to 2% of its runs, before and after. Its trace showed radios asking for a report from before the correction, which had cleared every window.
They now ask for an anchor. Runs with a stale entry from 38 s after the correction on fell from 277 of 300 to 13.

## Result

One hour, or the file's duration, on seed 401 or the file's seed. The new figures include the round's other changes to recovery.

| case | 6108c66c | now | seeds 402 and 403 | required / goal | accuracy limits |
|---|---|---|---|---|---|
| `reference` | 117.8 | 110.4 | 106.1, 109.9 | 160 / 110 | Met; 6108c66c missed the radius aboard |
| `range-2000` | 151 | 150 | 144, 147 | 182 / 135 | Met on 402 and 403. **Missed on 401:** 64 m on foot, 622 m aboard |
| `range-1500` | 221 | 186 | 174 | 218 / 165 | Met |
| `ridges-a` | 388 | **351** | | 318 / 240 | Met |
| `ridges-b` | 326 | **290** | | 260 / 195 | Met |
| `ridges-c` | 439 | **408** | | 324 / 245 | Met; 6108c66c missed the median radius |
| `roster-100` | 186 | 185 | 209, 213 | 210 / 160 | Met |
| `evacuation` | 129 | 122 | | 166 / 125 | Met |
| `singles` | 150 | 139 | | 175 | Met |
| `line-45km` | 303 | 248 | | 250 | Met |
| `driving` | 244 | 242 | | 275 | Met |
| `sx1262-lora`, 30 minutes | 141 | 133 | | 160 | Met |
| `singles-wide` | 405 | **473** | | 285 | Met; 6108c66c broke a promise |

No run of the new code breaks a promise, nor do six runs of 900 s with a transmit lead of 5 ms. Of the fault search's seeds 77000001 to 77000300, two failed before and one after, which failed before too.

## What stands between the figures and the goals

- **Flat ground.** Own frames cost 44 B, and the payload 41 to 44 B on `reference` and 74 to 80 B at six hops, against 36 and 66 B for all of the oracle's forwarding. A receiver gains 9 reports from a frame that is sized for about 25,
  because parity serves the neediest site. About 65 bits of each parity frame are its checksum, row counts and margins.
- **`range-2000` and `roster-100`** pay for the standard accuracy with extra frames: 0.7 more per radio and minute on the first, for 18 B. Among 100 radios, five extra frames a minute cost 65 B in framing alone.
  At the hard accuracy they would need about 127 and 160 B.
- **Ridges.** Names are still 92 to 128 B, anchors 42 to 59 B, and the framing of extra frames 32 to 45 B. Anchors travel plain, so each loss in a crew of 20 repeats one. Parity over anchors was not tried.
- **`singles-wide` got worse.** Its payload is 195 B: without crews, a digest has 19 to 31 receivers, and its parity is sized for the neediest of many sites. Extra frames rose from 2.1 to 5.2 a minute, for a median radius of 65 m instead of 70.
  The latency factor is the probable cause, which was not isolated. The table gains about what its transfer costs there.

## Scattered radios

On six new seeds, the last map of `singles-wide` was full after 82 to 110 s, against 55 to 76 s on 6108c66c, and one seed broke `rebuild`. The lower share of keyframes and the latency factor
were both tuned on crews, whose members stand in for each other.

| change, on seeds 501 to 506 or four of them | last full map (s) | `rebuild` |
|---|---|---|
| Keyframes count fully | 78 to 98 | Broken once |
| No latency factor | 84 to 92 | Held |
| Both, for all radios | 65 to 79 | Held, but it gives up their gains with crews |
| Both, for radios with many small sites | 71 to 96 | Held. It also matched radios with a crew, and `overlapping` seed 9007 then broke `rebuild` |
| Both, for such radios outside all of their sites (chosen) | 71 to 88 | Held, as did the eleven `overlapping` seeds of the tests. Those have little margin with or without it |

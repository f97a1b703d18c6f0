# Report codewords

## The problem

Coded gossip forwards reports inside parity, so a report must be a fixed bit string that only its subject chooses,
and whose width any radio can read without the subject's track. The adaptive range code of the earlier layers
does not qualify: it depends on the other reports of the frame. The prototype's prefix code did, but it had no
attributes, sent a keyframe beyond 28 km as a separate anchor, and spent 40% of its bits on the 7% of reports
from vehicles.

## Method

`build/benchmarks/codeword_widths SCENARIO [--foot-slack-level N] [--aboard-slack-level N]` runs each radio's GNSS receiver,
sample filter and reporter for the scenario's duration, without a channel. It omits each radio's first keyframe.
Its entropy is that of the observed codewords, without any context. For vehicles it is too low, because most of their
codewords occur once or twice in an hour.

A model chose the costs from the histograms of seed 1, and the prefix widths by simulated annealing on the same reports.
All tables below are from seed 2. *Recorded* movement is built from GPS traces, and *generated* movement is the built-in generator's.

## First version: the prototype's widths

Commit 1cfa142 has a 4-bit prefix that grows with the error bound, four step widths (9, 12, 20 and 26 bits), and a fixed
list of value ranges for each of three kinds of base. It showed three losses:

- A vehicle's delta took 20 or 26 bits. With uniform directions, it has an entropy of about 14: 10.4 for the residual, 1.9 for the
  speed class given the last one, and 1.6 for the turn. Among 2,000 radios it took 29 bits, and 7% of the reports aboard fell back to a keyframe.
- Under load, a delta on foot took 12 to 20 bits. The ranking started at the ring of the unwidened error bound, where no residual then lies.
- Each further attribute multiplied the ranges to list.

## Chosen: ranks by summed costs

Each field's values have integer costs, about their negative log probability. A table of counts per cost sum ranks all
combinations, so a rare change of one field costs a few bits, and not the longest class. The tables are constants, which a microcontroller keeps in flash.
Mean bits per report, first version and then this one:

| movement | all | entropy | on foot | aboard |
|---|---|---|---|---|
| Recorded, 400 radios | 4.38, 3.93 | 3.55 | 3.07, 2.95 | 17.5, 13.7 |
| Generated, 400 radios | 3.98, 3.66 | 3.26 | 3.04, 2.91 | 15.7, 12.9 |
| Everyone drives | 17.2, 14.4 | 11.1 | | 17.2, 14.4 |
| Recorded, 2,000 radios | 5.47, 4.81 | 4.15 | 3.62, 3.36 | 22.5, 18.1 |
| Recorded, 400 radios, slack levels 2 on foot and 4 aboard | 3.65, 2.83 | 2.16 | 2.68, 2.09 | 13.4, 10.1 |
| Recorded, 2,000 radios, slack levels 2 and 6 | 4.27, 3.47 | 2.56 | 3.27, 2.52 | 13.5, 12.2 |

On the air, in bytes per radio per minute over the first 600 s of coded gossip at commit 395a843, with channel seeds 2 and 3:

| case | first version | ranks by costs |
|---|---|---|
| Recorded, 400 radios | 165.3, 166.2 | 160.8, 161.6 |
| The same at a range of 1,500 m | 302.2, 299.6 | 290.0, 290.8 |
| Everyone drives | 256.9, 267.9 | 249.9, 267.9 |

Each change's own gain, in mean bits per report of the recorded 400 radios. The last three rows recode the first version's steps offline.

| code | no load | slack levels 2 and 4 |
|---|---|---|
| First version | 4.38 | 3.65 |
| Ranks by costs, with separate costs for parked and driving vehicles | 4.23 | 3.50 |
| That, with a 5-bit prefix and ten fitted widths | 3.93 | 3.05 |
| That, with the ranking starting at the widened bound | 3.93 | 2.76 |

## Options that lost

| option | result |
|---|---|
| A 4-bit or 6-bit prefix, each with its own best widths | 3.74 and 3.76 bits on the tuning data, against 3.68 with 5 bits |
| A prefix that grows to 7 bits with the error bound | 4.25 bits among 2,000 radios, against 4.28 |
| The drift's length and the fix's age as a context on foot | The entropy falls only from 2.51 to 2.37 bits |
| A vehicle's residual along and across its heading | The entropy falls from 10.35 to about 10.0 bits, and needs a rotation that is exact on the lattice |
| The speed class given the distance moved | 1.6 bits of entropy against 1.9, for 5% of the reports |
| A coarser lattice at higher slack levels, which would save two bits per doubling | Not allowed: a fix is a sample rounded by at most 4 m |
| A 30-bit keyframe within 10 km | The keyframes that fit a 4-byte slot would end at 22 km and not 28 |

## What remains

The code is 11% above the entropy among 400 radios. The first bit costs 1 where its entropy is 0.92, and the prefix has one width
for all kinds of base, because a forwarder may not know the base: a vehicle pays about 3 bits to say what its receivers know.
The passengers of one vehicle have almost the same residual, which the earlier layers' clustered code exploited. A codeword
that refers to another subject's report would remove most of the bits aboard, but its receivers would then need both tracks.

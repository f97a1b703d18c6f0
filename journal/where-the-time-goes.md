# Where the time goes

The machines are the radios, and the scarce resource is the channel. `make time-table` prints each table below;
[docs/results.md](../docs/results.md#where-the-time-goes) defines the phases and the causes. All figures are simulated, with default settings.

## How the limits are counted

- **Bytes.** The [oracle](oracle.md) knows every link and what every radio holds, sends one frame at a time and has no control traffic. It is greedy,
  so it is a reference and no proof. Its uplinks alone, one authenticated frame per radio and round, cost 46 B.
- **Time.** The airtime of the positions that a radio lacks, plus one shortest frame per further hop and one sync, without loss or waiting. No protocol can
  reach this for every report at the oracle's bytes: a frame of its own for each report and hop costs 11 B of framing for 4 bits. So the delay of reports is
  a price that buys bytes, and only the other phases, which are rare, could approach their limits.
- **Resolution.** Maps are read once a second. The simulator computes in zero time, so no radio is ever last because it is slower.
  With 3 or 30 samples, the 99th percentile is the worst one.

## Before coded gossip: the protocol of commit e62bc52

| | flat | 1,500 m |
|---|---|---|
| Bytes over the oracle's | 1.54 | 5.09 |
| A report is on all maps, median | 3 s | 37 s |
| Share of a report's delay that is airtime | 4% | 2% |
| Share of the radios' time that is waiting | 88% | 88% |

**The radios wait for each other.** No phase keeps them sending or receiving for more than 21% of the time.

- **Flat.** The tail is one listener with an ordinary number of links (72 against 83), which missed a relay's frame. It waits 7 s on average, and 35 s in
  the slowest 1%, for something that a neighbor already shows. The same last hop is half or more of a cold start, a restart and a merge.
- **1,500 m.** A report takes 20 s to reach a neighbor of the last radio, and 16 s more for the last hop. A quarter of all deliveries, and two thirds of the last ones,
  come as a repair. Anchors and repair are 266 of the 567 B. An emergency takes 25 s to reach everyone.
- **Why the last were last.** Never a fault, a missing path or more work: they waited for a neighbor to send.

So the change must be in how radios coordinate. [The prototypes](protocol-prototypes.md) compare the ways.

### The 14-hour shift on flat ground

`make time-table` took 17 CPU minutes on a loaded Xeon.

400 radios, a range of 2500 m, 50400 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 122.5 (1.54 times the oracle) | overhead 36.1, tag 20.6, header 12.3, confirmation 4.7, delta 33.8, anchor 0.3, repair 8.6, control 6.1 |
| oracle | 79.5 | uplink 45.8, gather 9.7, spread 24.1, anchor 0.0 |

Live share 1.0000, median foot radius 60 m, channel use 0.33, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 23 / 23 | 24 / 24 | 28 / 30 | 2.31 |
| one report | 11008 | 2 / 3 | 3 / 12 | 3 / 35 | 0.03 |
| one emergency | 30 | 2.25 / 4.35 | 3.45 / 5.65 | 4.35 / 8.55 | 0.03 |
| restart: own map | 3 | 15 / 15 | 17 / 17 | 20 / 20 | 0.58 |
| restart: other maps | 3 | 13 / 15 | 17 / 17 | 20 / 30 | 0.06 |
| merge | 3 | 23 / 23 | 29 / 31 | 42 / 45 | 0.31 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.52 | 20.1 | 0.47 | 78.9 |
| one report | 0.13 | 11.2 | 0.44 | 88.2 |
| one emergency | 0.13 | 9.7 | 0.38 | 89.8 |
| restart: own map | 0.51 | 15.8 | 0.38 | 83.3 |
| restart: other maps | 0.52 | 15.9 | 0.40 | 83.2 |
| merge | 0.40 | 16.4 | 0.45 | 82.7 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 11.0 | 3.3 | 14.0 | 3.0 | 60 / 83 | 0% | 0 |
| one report | 1.0 | 0.5 | 6.8 | 2.8 | 72 / 83 | 0% | 0 |
| one emergency | 0.5 | 1.0 | 3.1 | 2.9 | 80 / 84 | 0% | 0 |
| restart: own map | 3.7 | 0.0 | 15.7 | 3.7 | 91 / 82 | 0% | 0 |
| restart: other maps | 11.0 | 1.0 | 10.7 | 2.7 | 69 / 84 | 0% | 0 |
| merge | 0.0 | 9.7 | 31.0 | 3.7 | 88 / 83 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 2.20 | 0.48 | 1.10 | 0.08 | 0.00 | 0.00 | 0.54 | 3.5 | 22% | 78% | 0% | 0% |
| the last | 8.38 | 0.48 | 7.10 | 0.15 | 0.00 | 0.00 | 0.64 | 5.6 | 0% | 100% | 0% | 0% |
| the last, slowest 1% of reports | 35.80 | 0.49 | 34.65 | 0.16 | 0.00 | 0.00 | 0.51 | 5.6 | 0% | 100% | 0% | 0% |

### One hour at six hops

`make time-table SCENARIO=scenarios/suite/range-1500.toml` took 4.5 CPU minutes, and 3 minutes of wall time.

400 radios, a range of 1500 m, 3600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 567.2 (5.09 times the oracle) | overhead 76.0, tag 43.4, header 24.0, confirmation 115.7, delta 7.4, anchor 165.9, repair 100.0, control 34.8 |
| oracle | 111.3 | uplink 45.6, gather 21.9, spread 43.7, anchor 0.1 |

Live share 0.9976, median foot radius 215 m, channel use 1.51, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 32 / 32 | 33 / 34 | 35 / 37 | 2.33 |
| one report | 11007 | 14 / 38 | 28 / 53 | 37 / 97 | 0.05 |
| one emergency | 30 | 9.05 / 15.3 | 20 / 33.5 | 24.8 / 37.2 | 0.05 |
| restart: own map | 3 | 27 / 27 | 29 / 29 | 30 / 30 | 0.60 |
| restart: other maps | 3 | 25 / 27 | 27 / 29 | 37 / 50 | 0.08 |
| merge | 3 | 20 / 28 | 32 / 32 | 40 / 144 | 0.32 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.79 | 16.7 | 0.46 | 82.0 |
| one report | 0.38 | 11.6 | 0.44 | 87.6 |
| one emergency | 0.52 | 13.8 | 0.46 | 85.2 |
| restart: own map | 0.77 | 17.0 | 0.45 | 81.8 |
| restart: other maps | 0.79 | 17.1 | 0.45 | 81.7 |
| merge | 0.44 | 11.5 | 0.43 | 87.6 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 9.3 | 16.0 | 10.3 | 6.3 | 56 / 47 | 0% | 0 |
| one report | 1.0 | 19.9 | 16.2 | 5.7 | 40 / 51 | 0% | 14 |
| one emergency | 0.5 | 16.3 | 9.4 | 5.8 | 41 / 47 | 0% | 0 |
| restart: own map | 3.7 | 5.3 | 20.7 | 6.3 | 50 / 48 | 0% | 0 |
| restart: other maps | 7.7 | 7.7 | 25.0 | 5.0 | 43 / 48 | 0% | 0 |
| merge | 0.0 | 10.0 | 62.3 | 5.7 | 25 / 47 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 15.40 | 0.48 | 9.38 | 0.31 | 0.00 | 4.71 | 0.53 | 5.7 | 13% | 62% | 0% | 25% |
| the last | 37.14 | 0.47 | 17.07 | 0.57 | 0.00 | 18.44 | 0.58 | 9.9 | 0% | 33% | 0% | 67% |
| the last, slowest 1% of reports | 114.19 | 0.48 | 11.61 | 0.47 | 0.00 | 101.33 | 0.29 | 7.9 | 0% | 0% | 0% | 100% |

## Coded gossip: commit b691035

One hour each, so the flat bytes are not those of the shift. A cell is flat / 1,500 m, and times are medians until all radios had finished.

| | e62bc52 | first `coded`, baa84a6 | b691035 | limit |
|---|---|---|---|---|
| Bytes over the oracle's | 1.54 / 5.09 | 1.62 / 2.15 | 1.46 / 2.03 | 1 |
| Cold start, s | 28 / 35 | 24 / 29 | 30 / 33 | 2.3 |
| One report, s | 3 / 37 | 6 / 9 | 7 / 12 | 0.05 |
| One emergency, s | 4.4 / 25 | 1.8 / 2.2 | 1.7 / 2.6 | 0.05 |
| Restart, own map, s | 20 / 30 | 24 / 23 | 23 / 23 | 0.6 |
| Restart, other maps, s | 20 / 37 | 19 / 24 | 31 / 34 | 0.08 |
| Merge, s | 42 / 40 | 129 / over 150 | 57 / 48 | 0.3 |

The middle column is from runs of 1,900 s and two seeds with faults. It showed a regression that no check counted: after a merge, the last entry
was on a neighbor's map after 8 s and then waited 121 s, on an idle channel. Commit eb335d6 pushes anchors after a merge, and requests them sooner.

The largest gaps that remain:

1. **Bytes.** Parity (`delta`) is 48 / 93 B and the bitmap (`control`) 22 / 65 B. All of the oracle's forwarding, with its framing, is 36 / 66 B.
   Repair and anchors, 266 B at six hops before, are now 1 B.
2. **The tail of a merge.** 90% of the maps are complete after 27 / 28 s, and the last after 57 / 48 s, which is slower than e62bc52. The last radio has
   few links (35 against 83 on flat ground), and waits 50 / 44 s for what a neighbor shows.
3. **Restarts and the cold start** take 20 to 30 s, and half of the radios finish only a few seconds before the last. So they wait for a timer and for the
   round, and not for the channel: radios receive for 12 to 20% of that time. The other maps show a restarted radio 11 s later than before on flat ground.
4. **A report** waits for a forwarder: 1.4 of 2.6 s, and 3.8 of 5.4 s. Decoding matters only in the tail, where it is 10 of 23 s and 25 of 55 s in the slowest 1%.
   On flat ground the last map is later than before in the median (7 s against 3), and earlier in the slowest 1% (19 s against 35).

### One hour on flat ground

`make time-table PROTOCOL=coded SCENARIO=scenarios/suite/reference.toml` took 4 CPU minutes, and 2.3 minutes of wall time.

400 radios, a range of 2500 m, 3600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `coded` | 119.4 (1.46 times the oracle) | overhead 28.9, tag 16.5, header 3.1, confirmation 0.1, delta 48.4, anchor 0.5, repair 0.0, control 21.8 |
| oracle | 81.8 | uplink 45.6, gather 10.1, spread 26.1, anchor 0.0 |

Live share 1.0000, median foot radius 60 m, channel use 0.32, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 28 / 29 | 29 / 30 | 30 / 31 | 2.31 |
| one report | 10996 | 3 / 5 | 4 / 7 | 7 / 19 | 0.03 |
| one emergency | 30 | 0.95 / 1.55 | 1.45 / 2.25 | 1.65 / 2.25 | 0.03 |
| restart: own map | 3 | 18 / 18 | 22 / 23 | 23 / 23 | 0.58 |
| restart: other maps | 3 | 17 / 17 | 18 / 18 | 31 / 35 | 0.06 |
| merge | 3 | 23 / 25 | 27 / 27 | 57 / 66 | 0.31 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.91 | 19.9 | 0.51 | 78.7 |
| one report | 0.07 | 6.2 | 0.50 | 93.2 |
| one emergency | 0.17 | 10.5 | 0.50 | 88.8 |
| restart: own map | 0.33 | 15.9 | 0.50 | 83.3 |
| restart: other maps | 0.38 | 17.8 | 0.50 | 81.3 |
| merge | 0.43 | 18.0 | 0.50 | 81.0 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 17.0 | 5.0 | 8.3 | 3.3 | 71 / 83 | 0% | 0 |
| one report | 1.0 | 1.1 | 5.0 | 3.2 | 84 / 83 | 0% | 0 |
| one emergency | 0.5 | 0.3 | 0.8 | 3.1 | 73 / 84 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 22.7 | 2.3 | 90 / 82 | 0% | 0 |
| restart: other maps | 10.7 | 3.0 | 17.7 | 3.7 | 93 / 84 | 0% | 0 |
| merge | 0.0 | 8.3 | 50.0 | 3.7 | 35 / 83 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 2.61 | 0.51 | 1.39 | 0.05 | 0.15 | 0.00 | 0.51 | 2.9 | 22% | 0% | 78% | 0% |
| the last | 7.14 | 0.51 | 3.59 | 0.08 | 2.29 | 0.05 | 0.61 | 4.8 | 0% | 1% | 99% | 0% |
| the last, slowest 1% of reports | 23.27 | 0.47 | 11.17 | 0.09 | 10.01 | 0.99 | 0.54 | 4.9 | 0% | 8% | 92% | 0% |

### One hour at six hops

`make time-table PROTOCOL=coded SCENARIO=scenarios/suite/range-1500.toml` took 4.6 CPU minutes, and 2.5 minutes of wall time.

400 radios, a range of 1500 m, 3600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `coded` | 226.4 (2.03 times the oracle) | overhead 37.9, tag 21.6, header 7.1, confirmation 0.2, delta 93.1, anchor 1.0, repair 0.1, control 65.4 |
| oracle | 111.3 | uplink 45.6, gather 21.9, spread 43.7, anchor 0.1 |

Live share 1.0000, median foot radius 75 m, channel use 0.60, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 30 / 31 | 32 / 33 | 33 / 35 | 2.33 |
| one report | 10995 | 5 / 12 | 8 / 22 | 12 / 44 | 0.05 |
| one emergency | 30 | 1.45 / 2.05 | 2.25 / 2.95 | 2.55 / 3.25 | 0.05 |
| restart: own map | 3 | 20 / 22 | 22 / 23 | 23 / 24 | 0.60 |
| restart: other maps | 3 | 20 / 21 | 22 / 23 | 34 / 35 | 0.08 |
| merge | 3 | 24 / 28 | 28 / 36 | 48 / 86 | 0.32 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 1.02 | 18.7 | 0.50 | 79.7 |
| one report | 0.15 | 6.4 | 0.49 | 93.0 |
| one emergency | 0.25 | 8.9 | 0.50 | 90.3 |
| restart: own map | 0.37 | 11.9 | 0.49 | 87.2 |
| restart: other maps | 0.36 | 11.8 | 0.49 | 87.3 |
| merge | 0.41 | 12.1 | 0.49 | 87.0 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 9.3 | 19.7 | 4.3 | 5.7 | 44 / 47 | 0% | 0 |
| one report | 1.0 | 6.6 | 6.4 | 6.2 | 40 / 51 | 1% | 0 |
| one emergency | 0.5 | 1.1 | 0.9 | 5.9 | 41 / 47 | 0% | 0 |
| restart: own map | 8.3 | 3.0 | 11.3 | 5.0 | 46 / 48 | 0% | 0 |
| restart: other maps | 14.0 | 6.0 | 12.7 | 6.3 | 33 / 48 | 0% | 0 |
| merge | 0.0 | 16.0 | 44.0 | 5.3 | 32 / 47 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 5.39 | 0.51 | 3.80 | 0.12 | 0.45 | 0.00 | 0.51 | 5.0 | 12% | 2% | 86% | 0% |
| the last | 13.97 | 0.52 | 8.43 | 0.21 | 3.86 | 0.35 | 0.59 | 8.6 | 0% | 10% | 89% | 1% |
| the last, slowest 1% of reports | 54.60 | 0.52 | 18.49 | 0.19 | 25.48 | 9.54 | 0.37 | 7.8 | 0% | 1% | 53% | 46% |

## The only protocol: commit 2f4739f

A cell is flat / 1,500 m, and times are medians until all radios had finished.

| | b691035 | 2f4739f |
|---|---|---|
| Bytes over the oracle's | 1.46 / 2.03 | 1.41 / 1.93 |
| Cold start, s | 30 / 33 | 33 / 39 |
| One report, s | 7 / 12 | 6 / 11 |
| One emergency, s | 1.7 / 2.6 | 1.75 / 2.55 |
| Restart, own map, s | 23 / 23 | 27 / 27 |
| Restart, other maps, s | 31 / 34 | 28 / 28 |
| Merge, s | 57 / 48 | 39 / 37 |

The gaps among 400 radios are the same as before: parity and the bitmap are 67 / 150 B, against 36 / 66 B for all of the oracle's forwarding.

**2,000 radios over 40 km collapse,** where 1,500 stay live. The radios wait for 76% of the time, since a hop carries less than the stream: a report waits 39 s for forwarders and 23 s for repair,
over 11 frames. Once reports leave the window, anchors replace them, and those are a third of the bytes. [large-roster-gossip.md](large-roster-gossip.md#what-stands-in-the-way) counts the capacity.

### One hour on flat ground, as the only protocol

400 radios, a range of 2500 m, 3600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 115.4 (1.41 times the oracle) | overhead 28.4, tag 16.3, header 3.2, confirmation 0.1, delta 45.2, anchor 0.1, repair 0.0, control 22.1 |
| oracle | 81.8 | uplink 45.6, gather 10.1, spread 26.1, anchor 0.0 |

Live share 1.0000, median foot radius 60 m, channel use 0.31, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 32 / 32 | 33 / 33 | 33 / 34 | 2.31 |
| one report | 10996 | 2 / 5 | 4 / 7 | 6 / 15 | 0.03 |
| one emergency | 30 | 0.95 / 1.75 | 1.45 / 2.05 | 1.75 / 2.55 | 0.03 |
| restart: own map | 3 | 24 / 24 | 26 / 26 | 27 / 28 | 0.58 |
| restart: other maps | 3 | 18 / 18 | 19 / 19 | 28 / 36 | 0.06 |
| merge | 3 | 19 / 20 | 24 / 24 | 39 / 49 | 0.31 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.51 | 16.7 | 0.51 | 82.3 |
| one report | 0.07 | 6.3 | 0.50 | 93.1 |
| one emergency | 0.17 | 10.6 | 0.50 | 88.7 |
| restart: own map | 0.23 | 14.6 | 0.50 | 84.6 |
| restart: other maps | 0.23 | 15.0 | 0.50 | 84.2 |
| merge | 0.47 | 19.6 | 0.50 | 79.4 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 29.3 | 1.0 | 3.0 | 3.0 | 93 / 83 | 0% | 0 |
| one report | 1.0 | 1.0 | 4.6 | 3.2 | 84 / 83 | 0% | 0 |
| one emergency | 0.5 | 0.3 | 0.9 | 2.9 | 75 / 84 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 27.0 | 2.3 | 69 / 82 | 0% | 0 |
| restart: other maps | 14.3 | 1.0 | 14.7 | 2.7 | 61 / 84 | 0% | 0 |
| merge | 0.0 | 8.3 | 33.0 | 4.0 | 49 / 83 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 2.59 | 0.51 | 1.38 | 0.05 | 0.14 | 0.00 | 0.51 | 2.9 | 22% | 2% | 76% | 0% |
| the last | 6.73 | 0.51 | 3.56 | 0.08 | 1.92 | 0.04 | 0.63 | 4.8 | 0% | 1% | 99% | 0% |
| the last, slowest 1% of reports | 18.74 | 0.50 | 10.01 | 0.10 | 6.05 | 1.56 | 0.52 | 5.5 | 0% | 9% | 91% | 0% |

### One hour at six hops, as the only protocol

400 radios, a range of 1500 m, 3600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 214.9 (1.93 times the oracle) | overhead 36.4, tag 20.8, header 7.2, confirmation 0.2, delta 83.5, anchor 0.4, repair 0.0, control 66.4 |
| oracle | 111.3 | uplink 45.6, gather 21.9, spread 43.7, anchor 0.1 |

Live share 1.0000, median foot radius 75 m, channel use 0.57, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 33 / 35 | 35 / 36 | 39 / 39 | 2.33 |
| one report | 10995 | 5 / 12 | 8 / 21 | 11 / 32 | 0.05 |
| one emergency | 30 | 1.45 / 2.25 | 2.25 / 3.25 | 2.55 / 3.95 | 0.05 |
| restart: own map | 3 | 23 / 24 | 26 / 26 | 27 / 27 | 0.60 |
| restart: other maps | 3 | 21 / 23 | 24 / 26 | 28 / 30 | 0.08 |
| merge | 3 | 25 / 28 | 27 / 33 | 37 / 85 | 0.32 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.56 | 13.7 | 0.51 | 85.3 |
| one report | 0.14 | 6.3 | 0.49 | 93.0 |
| one emergency | 0.25 | 8.9 | 0.50 | 90.4 |
| restart: own map | 0.31 | 11.3 | 0.49 | 87.9 |
| restart: other maps | 0.31 | 11.3 | 0.49 | 87.9 |
| merge | 0.49 | 14.2 | 0.50 | 84.8 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 28.7 | 4.7 | 4.7 | 5.7 | 49 / 47 | 0% | 0 |
| one report | 1.0 | 6.4 | 5.4 | 6.2 | 41 / 51 | 1% | 0 |
| one emergency | 0.5 | 1.2 | 0.9 | 5.6 | 37 / 47 | 0% | 0 |
| restart: own map | 5.0 | 2.3 | 19.7 | 3.0 | 57 / 47 | 0% | 0 |
| restart: other maps | 13.0 | 7.0 | 8.0 | 5.0 | 49 / 48 | 0% | 0 |
| merge | 0.0 | 3.3 | 49.3 | 4.3 | 36 / 47 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 5.31 | 0.51 | 3.80 | 0.11 | 0.38 | 0.01 | 0.51 | 5.0 | 13% | 6% | 81% | 0% |
| the last | 12.79 | 0.51 | 8.51 | 0.21 | 2.87 | 0.10 | 0.60 | 8.5 | 0% | 11% | 89% | 0% |
| the last, slowest 1% of reports | 36.57 | 0.54 | 29.64 | 0.28 | 4.72 | 1.02 | 0.36 | 10.4 | 0% | 39% | 59% | 2% |

### 2,000 radios on a perimeter of 40 km x 12 km

`make time-table SCENARIO=scenarios/suite/roster-2000.toml`, with that extent, 600 s, no departure and one run with faults, took 18 CPU minutes.

2000 radios, a range of 2500 m, 600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 546.6 (8.06 times the oracle) | overhead 32.4, tag 18.5, header 12.1, confirmation 0.2, delta 82.3, anchor 180.5, repair 22.9, control 197.7 |
| oracle | 67.8 | uplink 25.5, gather 14.2, spread 27.9, anchor 0.1 |

Live share 0.4037, median foot radius inf m, channel use 7.29, 3455824 violations.
The 1 runs with faults had 13314352 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 1 | over 150 / over 150 | over 150 / over 150 | over 150 / over 150 | 11.53 |
| one report | 4841 | 108 / over 150 | over 150 / over 150 | over 150 / over 150 | 0.10 |
| one emergency | 10 | 17.8 / 26.3 | 32.8 / 51.3 | 40.8 / 55.3 | 0.10 |
| restart: own map | 1 | over 150 / over 150 | over 150 / over 150 | over 150 / over 150 | 2.85 |
| restart: other maps | 1 | over 150 / over 150 | over 150 / over 150 | over 150 / over 150 | 0.23 |
| merge | 1 | over 150 / over 150 | over 150 / over 150 | over 150 / over 150 | 2.64 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.39 | 22.9 | 0.50 | 76.2 |
| one report | 0.38 | 23.5 | 0.50 | 75.6 |
| one emergency | 0.37 | 21.6 | 0.50 | 77.6 |
| restart: own map | 0.56 | 21.9 | 0.50 | 77.0 |
| restart: other maps | 0.56 | 21.9 | 0.50 | 77.0 |
| merge | 0.43 | 23.4 | 0.50 | 75.7 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | - | - | - | 13.0 | 79 / 113 | 0% | 1 |
| one report | 1.1 | 89.8 | 43.4 | 10.3 | 99 / 111 | 0% | 4787 |
| one emergency | 0.6 | 35.1 | 7.2 | 12.2 | 72 / 111 | 0% | 0 |
| restart: own map | - | - | - | 10.0 | 201 / 110 | 100% | 1 |
| restart: other maps | - | - | - | 5.0 | 120 / 110 | 0% | 1 |
| merge | - | - | - | 10.0 | 61 / 112 | 0% | 1 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 70.72 | 0.59 | 39.48 | 0.96 | 5.80 | 23.38 | 0.51 | 11.4 | 7% | 24% | 21% | 48% |
| the last | 134.30 | 0.47 | 46.64 | 1.92 | 5.65 | 79.07 | 0.55 | 21.9 | 0% | 0% | 0% | 100% |
| the last, slowest 1% of reports | 150.00 | 0.55 | 66.19 | 1.22 | 4.33 | 77.42 | 0.29 | 14.5 | 0% | 0% | 0% | 100% |

## After the work on recovery and overload: commit d82becf

These runs have 1,200 s, a departure at 600 s and seed 301, so the start and the departure weigh more than in the hours above, and the bytes do not compare.
Radios still wait for 85% of the time or more, and the wait for a forwarding slot is the largest part of a report's delay.
At six hops the last map has merged after 49 s, against 37 s on the other seed above. Its last hop takes 36 s of that; the cause is not traced.
There is no new table for 2,000 radios: that run was stopped after 330 s.

### Twenty minutes on flat ground

400 radios, a range of 2500 m, 1200 s, seed 301.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 136.4 (1.59 times the oracle) | overhead 29.1, tag 16.6, header 4.0, confirmation 0.1, delta 61.2, anchor 0.4, repair 0.1, control 24.8 |
| oracle | 85.7 | uplink 45.5, gather 9.7, spread 30.5, anchor 0.0 |

Live share 1.0000, median foot radius 60 m, channel use 0.36, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 31 / 32 | 31 / 32 | 34 / 34 | 2.31 |
| one report | 2996 | 3 / 4 | 4 / 7 | 7 / 15 | 0.03 |
| one emergency | 30 | 1.05 / 1.65 | 1.45 / 2.05 | 1.75 / 2.65 | 0.03 |
| restart: own map | 3 | 18 / 19 | 22 / 23 | 23 / 25 | 0.58 |
| restart: other maps | 3 | 18 / 19 | 19 / 20 | 26 / 30 | 0.06 |
| merge | 3 | 15 / 17 | 17 / 18 | 28 / 30 | 0.31 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.56 | 17.3 | 0.51 | 81.6 |
| one report | 0.08 | 7.0 | 0.50 | 92.4 |
| one emergency | 0.18 | 11.0 | 0.50 | 88.3 |
| restart: own map | 0.24 | 15.5 | 0.50 | 83.8 |
| restart: other maps | 0.25 | 16.1 | 0.50 | 83.1 |
| merge | 0.50 | 22.5 | 0.50 | 76.5 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 27.7 | 2.3 | 3.3 | 4.0 | 94 / 83 | 0% | 0 |
| one report | 1.0 | 1.2 | 4.9 | 3.2 | 84 / 85 | 0% | 0 |
| one emergency | 0.5 | 0.3 | 1.0 | 3.2 | 83 / 84 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 23.7 | 2.7 | 77 / 89 | 0% | 0 |
| restart: other maps | 13.0 | 3.0 | 10.3 | 3.3 | 89 / 85 | 0% | 0 |
| merge | 0.0 | 7.3 | 21.0 | 3.3 | 82 / 85 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 2.69 | 0.51 | 1.44 | 0.05 | 0.17 | 0.00 | 0.52 | 2.9 | 23% | 3% | 74% | 0% |
| the last | 7.07 | 0.51 | 3.66 | 0.09 | 2.18 | 0.01 | 0.62 | 4.7 | 0% | 5% | 95% | 0% |
| the last, slowest 1% of reports | 17.63 | 0.54 | 10.03 | 0.10 | 6.33 | 0.00 | 0.62 | 5.0 | 0% | 17% | 83% | 0% |

### Twenty minutes at six hops

400 radios, a range of 1500 m, 1200 s, seed 301.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 245.0 (2.07 times the oracle) | overhead 37.2, tag 21.2, header 8.2, confirmation 0.2, delta 106.3, anchor 1.2, repair 0.1, control 70.6 |
| oracle | 118.3 | uplink 45.5, gather 21.3, spread 51.5, anchor 0.0 |

Live share 1.0000, median foot radius 76 m, channel use 0.65, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 32 / 33 | 35 / 36 | 36 / 38 | 2.33 |
| one report | 2996 | 6 / 12 | 9 / 16 | 11 / 30 | 0.05 |
| one emergency | 30 | 1.45 / 2.15 | 2.25 / 3.35 | 2.85 / 4.25 | 0.05 |
| restart: own map | 3 | 23 / 25 | 25 / 25 | 26 / 26 | 0.60 |
| restart: other maps | 3 | 22 / 25 | 24 / 26 | 31 / 33 | 0.08 |
| merge | 3 | 25 / 32 | 34 / 42 | 49 / 51 | 0.33 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.59 | 13.9 | 0.50 | 85.0 |
| one report | 0.16 | 6.9 | 0.49 | 92.5 |
| one emergency | 0.25 | 9.0 | 0.49 | 90.3 |
| restart: own map | 0.31 | 12.0 | 0.49 | 87.2 |
| restart: other maps | 0.31 | 12.0 | 0.49 | 87.2 |
| merge | 0.45 | 14.0 | 0.49 | 85.0 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 22.7 | 10.7 | 2.7 | 5.7 | 62 / 47 | 0% | 0 |
| one report | 1.0 | 6.4 | 4.7 | 5.8 | 43 / 50 | 0% | 0 |
| one emergency | 0.5 | 1.4 | 1.0 | 5.8 | 45 / 46 | 0% | 0 |
| restart: own map | 10.3 | 5.7 | 9.7 | 4.7 | 40 / 55 | 0% | 0 |
| restart: other maps | 13.0 | 5.3 | 13.0 | 3.7 | 51 / 50 | 0% | 0 |
| merge | 0.0 | 11.0 | 36.0 | 6.3 | 47 / 49 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 5.42 | 0.51 | 3.77 | 0.12 | 0.50 | 0.01 | 0.51 | 5.0 | 13% | 7% | 81% | 0% |
| the last | 12.21 | 0.51 | 8.20 | 0.22 | 2.58 | 0.07 | 0.62 | 8.6 | 0% | 9% | 91% | 0% |
| the last, slowest 1% of reports | 32.80 | 0.59 | 28.62 | 0.22 | 2.91 | 0.00 | 0.47 | 8.9 | 0% | 3% | 97% | 0% |

## With the sector table and access by utility: commit 3227cf20

These runs have seed 1. Those of 400 radios have 1,200 s and a departure at 600 s. On flat ground the protocol spends 1.4 times the oracle's bytes, and at six hops 1.7 times.
Radios still wait for three quarters of the time or more. What stands between each figure and its goal is in [sector-table.md](sector-table.md) and [six-thousand-radios.md](six-thousand-radios.md).

2,000 radios on 40 km are now live, at 5.8 times the oracle. A report takes 13 s, of which 10 s are waits for a forwarding slot over 12 frames, and 46% of the bytes are names.
The run with faults there broke promises 1,806 times, and its last map had not finished three of the phases after 150 s.

### Twenty minutes on flat ground, with the sector table

400 radios, a range of 2500 m, 1200 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 115.8 (1.38 times the oracle) | overhead 28.3, tag 16.2, header 4.8, confirmation 0.1, delta 51.5, anchor 0.3, repair 0.0, control 14.5 |
| oracle | 83.7 | uplink 45.3, gather 9.7, spread 28.8, anchor 0.0 |

Live share 1.0000, median foot radius 60 m, channel use 0.31, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 31 / 32 | 31 / 33 | 32 / 36 | 2.31 |
| one report | 2996 | 2 / 4 | 4 / 6 | 6 / 16 | 0.03 |
| one emergency | 30 | 0.95 / 1.55 | 1.45 / 2.15 | 1.65 / 2.25 | 0.03 |
| restart: own map | 3 | 17 / 19 | 22 / 23 | 25 / 28 | 0.58 |
| restart: other maps | 3 | 16 / 17 | 17 / 19 | 19 / 25 | 0.06 |
| merge | 3 | 15 / 16 | 19 / 19 | 43 / 48 | 0.31 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.33 | 14.5 | 0.51 | 84.6 |
| one report | 0.07 | 6.1 | 0.50 | 93.3 |
| one emergency | 0.16 | 10.4 | 0.50 | 88.9 |
| restart: own map | 0.24 | 14.8 | 0.50 | 84.5 |
| restart: other maps | 0.28 | 16.4 | 0.50 | 82.8 |
| merge | 0.56 | 22.4 | 0.50 | 76.6 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 28.0 | 3.0 | 2.3 | 4.0 | 99 / 83 | 0% | 0 |
| one report | 1.0 | 1.0 | 4.5 | 3.2 | 83 / 82 | 0% | 0 |
| one emergency | 0.5 | 0.3 | 0.9 | 3.1 | 75 / 84 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 25.3 | 3.3 | 114 / 82 | 0% | 0 |
| restart: other maps | 15.0 | 1.0 | 4.7 | 3.0 | 88 / 84 | 0% | 0 |
| merge | 0.0 | 6.7 | 35.7 | 2.7 | 20 / 81 | 0% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 2.43 | 0.51 | 1.24 | 0.05 | 0.14 | 0.00 | 0.50 | 3.0 | 22% | 1% | 77% | 0% |
| the last | 6.55 | 0.51 | 3.28 | 0.08 | 2.09 | 0.00 | 0.60 | 4.8 | 0% | 1% | 99% | 0% |
| the last, slowest 1% of reports | 18.39 | 0.51 | 13.42 | 0.10 | 3.84 | 0.00 | 0.52 | 5.6 | 0% | 8% | 92% | 0% |

### Twenty minutes at six hops, with the sector table

400 radios, a range of 1500 m, 1200 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 198.7 (1.71 times the oracle) | overhead 35.6, tag 20.3, header 10.6, confirmation 0.2, delta 93.7, anchor 2.0, repair 0.1, control 36.3 |
| oracle | 116.1 | uplink 45.3, gather 21.7, spread 49.1, anchor 0.1 |

Live share 1.0000, median foot radius 71 m, channel use 0.53, 0 violations.
The 3 runs with faults had 0 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 3 | 34 / 34 | 35 / 35 | 39 / 39 | 2.33 |
| one report | 2995 | 5 / 8 | 7 / 11 | 10 / 33 | 0.05 |
| one emergency | 30 | 1.35 / 1.95 | 2.15 / 2.85 | 2.45 / 3.25 | 0.05 |
| restart: own map | 3 | 19 / 19 | 21 / 22 | 22 / 25 | 0.60 |
| restart: other maps | 3 | 19 / 20 | 21 / 21 | 25 / 33 | 0.08 |
| merge | 3 | 18 / 21 | 21 / 23 | 52 / 57 | 0.33 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.47 | 12.5 | 0.51 | 86.5 |
| one report | 0.13 | 5.4 | 0.49 | 94.0 |
| one emergency | 0.22 | 7.9 | 0.50 | 91.4 |
| restart: own map | 0.33 | 11.3 | 0.49 | 87.9 |
| restart: other maps | 0.33 | 11.2 | 0.49 | 88.0 |
| merge | 0.67 | 16.7 | 0.49 | 82.1 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | 14.0 | 5.0 | 19.7 | 3.7 | 39 / 47 | 0% | 0 |
| one report | 1.0 | 4.6 | 5.9 | 5.5 | 38 / 46 | 1% | 0 |
| one emergency | 0.5 | 1.1 | 0.9 | 5.9 | 42 / 47 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 23.0 | 5.3 | 64 / 47 | 0% | 0 |
| restart: other maps | 10.3 | 4.7 | 12.3 | 5.3 | 34 / 48 | 0% | 0 |
| merge | 0.0 | 21.0 | 24.0 | 6.3 | 11 / 45 | 33% | 0 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 4.50 | 0.51 | 3.08 | 0.10 | 0.30 | 0.00 | 0.51 | 4.9 | 12% | 8% | 80% | 0% |
| the last | 11.49 | 0.51 | 7.20 | 0.16 | 2.88 | 0.15 | 0.58 | 8.1 | 0% | 14% | 86% | 0% |
| the last, slowest 1% of reports | 39.76 | 0.63 | 26.66 | 0.13 | 7.05 | 4.70 | 0.60 | 5.6 | 0% | 40% | 48% | 12% |

### 2,000 radios on 40 km x 12 km, with access by utility

2000 radios, a range of 2500 m, 600 s, seed 1.

Bytes on air per radio per minute:

| sender | total | by purpose |
|---|---|---|
| `ridgeline` | 393.3 (5.80 times the oracle) | overhead 27.4, tag 15.7, header 7.3, confirmation 0.0, delta 155.7, anchor 5.1, repair 0.1, control 181.9 |
| oracle | 67.8 | uplink 25.5, gather 14.2, spread 27.9, anchor 0.1 |

Live share 0.9982, median foot radius 166 m, channel use 5.24, 0 violations.
The 1 runs with faults had 1806 violations.

Seconds until a share of the radios had finished, as median / 99th percentile:

| phase | samples | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| cold start | 1 | 110 / 110 | 126 / 126 | over 150 / over 150 | 11.53 |
| one report | 4841 | 14 / 19 | 20 / 26 | 26 / 65 | 0.10 |
| one emergency | 10 | 7.95 / 12.2 | 13.6 / 17.3 | 16 / 20.3 | 0.10 |
| restart: own map | 1 | 73 / 73 | 83 / 83 | 108 / 108 | 2.85 |
| restart: other maps | 1 | 66 / 66 | 73 / 73 | over 150 / over 150 | 0.23 |
| merge | 1 | 41 / 41 | 48 / 48 | over 150 / over 150 | 1.89 |

Percent of all radios' time, until 90% had finished:

| phase | sending | receiving | syncing | waiting |
|---|---|---|---|---|
| cold start | 0.37 | 22.2 | 0.50 | 77.0 |
| one report | 0.26 | 17.4 | 0.50 | 81.9 |
| one emergency | 0.28 | 18.6 | 0.50 | 80.7 |
| restart: own map | 0.65 | 22.4 | 0.50 | 76.4 |
| restart: other maps | 0.68 | 22.5 | 0.50 | 76.3 |
| merge | 0.26 | 18.0 | 0.50 | 81.3 |

The entry that was shown last, as means:

| phase | s to the first map | s from there to a neighbor | s for the last hop | hops | links: last / all radios | cut off | timeouts |
|---|---|---|---|---|---|---|---|
| cold start | - | - | - | 10.0 | 70 / 113 | 0% | 1 |
| one report | 1.0 | 16.8 | 10.5 | 11.2 | 102 / 111 | 0% | 0 |
| one emergency | 0.6 | 12.5 | 3.7 | 11.6 | 74 / 112 | 0% | 0 |
| restart: own map | 0.0 | 0.0 | 108.0 | 13.0 | 178 / 112 | 0% | 0 |
| restart: other maps | - | - | - | 13.0 | 39 / 110 | 0% | 1 |
| merge | - | - | - | 6.0 | 40 / 112 | 0% | 1 |

A report's mean delay in seconds by cause, and how its last hop carried it:

| maps | total | own slot | forwarding slot | airtime | enough to decode | repair | sync | frames in path | direct | plain | parity | repair |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 13.12 | 0.56 | 10.26 | 0.93 | 0.86 | 0.00 | 0.50 | 11.8 | 5% | 20% | 75% | 0% |
| the last | 28.40 | 0.56 | 18.29 | 1.67 | 6.35 | 0.95 | 0.57 | 20.4 | 0% | 13% | 86% | 1% |
| the last, slowest 1% of reports | 79.28 | 1.04 | 37.01 | 1.63 | 34.56 | 4.69 | 0.36 | 20.1 | 0% | 47% | 38% | 15% |

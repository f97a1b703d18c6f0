# A radio that breaks its motion limits

## Problem

Among 400 radios, a person on foot was lifted at 50 m/s for 80 s. They were live and up to 865 m outside the radius for 22 s. Their radio knew after one second, from its GNSS speed,
but had no way to say so before its next report.

## Options

| option | result |
|---|---|
| A full report out of turn | A step needs a base of exactly one round earlier, and frames code a track's time by its round. A track from another second breaks both at every holder. Not built. |
| A vehicle's or an aircraft's radius for everyone | 314 or about 900 m instead of 105 m. |
| **An alert without a position** | Chosen. It states a sample time, a motion class and a GNSS level. A map widens each entry that is older. It touches no chain and no storage, works with every dissemination, and a replay is harmless. |

The alert is flooded in unslotted frames, for three intervals, and a radio that has heard three copies in an interval stays silent. A hop takes at least 1.1 s, or 0.25 s with `coded`: the lookahead that a node grants the simulator.
A radio holds 24 alerts and raises none while its list is full, which bounds the load if everyone drives off without a vehicle signal.

A second aircraft class of 328 m/s covers what exceeds the first one's 100 m/s. A radio whose roster kind is `aircraft` claims the first from the start, and needs no alert below it.

## Measurements

400 generated radios for 700 s, seeds 1, 2 and 3.

| protocol | alerts | seconds outside | largest excess, m | bytes per radio per minute |
|---|---|---|---|---|
| default | none | 22, 17, 30 | 865, 715, 1,003 | 155.9, 153.6, 157.1 |
| default | outside uplinks and sweeps | 21, 14, 16 | 589, 588, 710 | 154.6, 154.7, 157.1 |
| default | **outside uplinks** | 6, 4, 5 | 229, 147, 224 | 174.7, 155.9, 159.6 |
| `coded` | none | 13, 18, 9 | 534, 663, 379 | 155.0, 154.8, 158.2 |
| `coded` | in the idle ends of slots, after 1.1 s per hop | 4, 3, 4 | 159, 119, 155 | 155.9, 155.2, 159.1 |
| `coded`, with later changes to its gossip | **the same after 0.25 s per hop** | 1, 1, 1 | 24, 29, 20 | 153.8, 155.2, 160.6 |

With the default protocol, an alert that also avoids the sweeps waits most of a cycle at each hop, and gains little. One that does not can disturb them, which cost 12% of the bytes on seed 1.
A radius outranks bytes. Without a fault, no alert is sent, and the default protocol's bytes are identical to those before.

The remaining seconds cannot reach 0: the first sample at speed comes after a second of flight.

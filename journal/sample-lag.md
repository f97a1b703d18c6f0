# Reports of a late or sparse receiver

## Problem

A radio reported only the sample of its report's second. With a round of 15 s, a receiver whose every fifth epoch is late (4,800 baud with GSV sentences) missed
every report in one phase of five, and one with an output interval of 3 s in two phases of three. Its person was then on no map.

## Options

| option | result |
|---|---|
| Extend the last sample to the report's second, with a wider accuracy | [Built and undone](bugs/skipped-seconds-hide-person.md): ages were understated by up to 4 s. |
| Add a provisioned allowance to every age | This was done for 1 s. An allowance of 7 s would add 35 m to each radius on foot and up to 245 m aboard, for good receivers too. Not built. |
| Move the report to a second that has a sample | The slot and the report's index depend on its time, and a step needs a base of exactly one round earlier. Not built. |
| **State the lag of the sample behind the report time** | Chosen. |

## Design

A track keeps report times, so chains, merges and slots are unchanged. It also has a lag from 0 to 7 s, which `TrackModel::get_fix` and the map subtract. The fix so has its
sample's true time, and the scorer checks it against the samples like any other. One lag serves the fix and its confirmations: a change of the lag forces a new fix.
Two lags would save that fix for a receiver that alternates, as at an interval of 2 s, but need six bits in each track.

The lag was first a member of `Attributes`. That made a step 10 bytes instead of 8, and the Cortex-M4 image had 440 bytes of RAM to spare, so it now uses spare bits of `Track` and `Step`.
The stored record had spare bits too. An earlier release ignores them, and after a rollback shows such a last known position up to 7 s too young.

The default protocol and `slotted` use a lag only from the second missing sample within eight rounds. Without that rule, many radios that lose GNSS sent one more fix and then fell silent.
In `scenarios/faults/overlapping.toml`, the default protocol then lost one last known position on two of ten seeds, against none before. `coded` uses the lag at once.

A sample is never reported after one whose time the clock has refused, because each report time postpones a backward step of the clock.

## Measurements

Fourteen real radios on mock receivers, all at rest, for 259 s, on one observer's map. Five have every fifth fix late, one in each phase, and four have an output interval of 2 or 3 s.

| version | of these nine, live in every second | never shown | median radii of those shown | seconds outside |
|---|---|---|---|---|
| e62bc52 | 6 | 3 | 106 to 140 m | 0 |
| With the lag, default protocol | 9 | 0 | 106 to 116 m | 0 |
| With the lag, `coded` | 9 | 0 | 110 to 119 m | 0 |

The daemon now never gives a position a later time than its own. That removed the 1 s allowance from every age with gpsd, and the understated age of an NMEA position
that gpsd reports only with the next epoch's time.

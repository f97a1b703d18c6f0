# Designs for a new dissemination layer

## Problem

The sweeps hold up to about 20 relays. At six hops, over ridges and under burst loss the protocol spends three to four
times the [oracle's](oracle.md) bytes. A replacement must pass the condition suite with one mechanism, and spend at most 120 B on the 14-hour reference.

**No design below does.** None passes a single case with every limit, so none was built as it stood. [slotted-flood.md](slotted-flood.md) continues from here.

## Method

Four prototypes run as nodes in the real simulator, with its collisions, RSSI errors, carrier-sense delay and scorer, and the pessimistic terrain model.
They use the product's reports, subject table, map view and digest code. They pass messages as objects, estimate their own header
sizes, and have no catch-up, emergency flags or energy budget. Commit `db8a720` has them in `prototypes/`; it is in the history, not in the tree.
All figures are seed 1 of the recorded workloads, on which the prototypes were also tuned, so they are optimistic.

| design | medium access | forwarding |
|---|---|---|
| CSMA tree | Gather by depth, then a spread wave, both under carrier sense | Whole blocks; a relay fetches a missed frame from a named neighbor |
| Granted tree | Each spread frame grants nested slot ranges for the next cycle | The same |
| Scheduled flood | A slot goes to the relay with the highest hash among the nearby relays *on the map*. The relay flag is a track attribute, so the schedule has no messages of its own | Rootless: each relay sends each report once, with acknowledgments per frame |
| Ranked passes | The same, after one pass in each direction, in which relays are ranked by a published key | The second pass carries whole blocks |

## Results

Cells are bytes per radio per minute, live share, and foot radius p50 / p95 in meters. The trees ran for 1,200 and 900 s.

| design | `reference` | `range-1500` | `burst-loss` | `ridges-a` | `ridges-c` |
|---|---|---|---|---|---|
| CSMA tree, untuned | 469, 0.992, 65/263 | 714, 0.843, 91/∞ | 808, 0.962, 71/1025 | 398, 0.981, 65/459 | 625, 0.619, 234/∞ |
| Granted tree | 192, 0.995, 65/146 | 469, 0.761, 122/∞ | 489, 0.951, 80/1370 | 221, 0.980, 70/610 | 366, 0.771, 95/∞ |

The floods ran for one hour. The ranked passes have an earlier election, with which the scheduled flood spent 153, 308 and 313 B on `reference`, `range-1500` and `ridges-c`.

| case | oracle | limit | fe364f0, ideal transceiver | scheduled flood | ranked passes |
|---|---|---|---|---|---|
| `reference` | 80 | 110 | 131, 1.000, 60/100 | 148, 1.000, 64/107 | 149, 1.000, 60/101 |
| `range-2000` | 92 | 135 | 310, 1.000, 83/540 | 188, 0.998, 69/134 | 203, 0.996, 65/123 |
| `range-1500` | 109 | 165 | 486, 0.996, 727/1623 | 270, 0.963, 84/1100 | 368, 0.888, 95/∞ |
| `burst-loss` | 96 | 145 | 362, 1.000, 80/505 | 221, 0.998, 69/141 | 278, 0.963, 70/645 |
| `ridges-a` | 166 | 240 | 525, 0.991, 1022/1763 | 209, 0.987, 70/400 | 249, 0.986, 65/399 |
| `ridges-b` | 126 | 195 | 410, 0.996, 80/589 | 140, 0.987, 65/324 | 178, 0.993, 60/185 |
| `ridges-c` | 157 | 245 | 572, 0.948, 1032/∞ | 278, 0.946, 80/∞ | 360, 0.815, 95/∞ |
| `lookout-chain` | 80 | 120 | 141, 0.949, 84/∞ | 92, 0.989, 59/179 | 78, 0.996, 55/96 |
| `evacuation` | 83 | 125 | 171, 1.000, 65/208 | 165, 0.996, 65/134 | 180, 0.988, 64/148 |
| `blackout` | | 125 | 228, 1.000, 71/135 | 147, 1.000, 60/106 | aborted |
| `payload-64` | 80 | 135 | 365, 0.989, 404/1150 | 168, 1.000, 60/103 | 179, 1.000, 60/102 |
| `bitrate-10k` | 67 | 100 | 173, 0.983, 99/863 | 169, 0.970, 94/780 | aborted |
| `roster-100` | 107 | 160 | 345, 1.000, 59/102 | 179, 0.971, 65/869 | 225, 0.956, 65/1189 |
| `roster-600` | 76 | 115 | 259, 0.999, 97/1131 | 146, 1.000, 72/125 | aborted |

The aborted runs had not ended after 12 minutes, probably because their relay count ran away. The scheduled flood violates `rebuild` in every case of the table
but `roster-600`. Over 900 s, 1,000 radios take 116 B at 0.995 live, and 2,000 radios never leave the cold start: 274 B at 0.54 live, most of it listener repair.

Bytes of the scheduled flood by purpose, from 300 s on, beside the oracle's:

| case | relays | uplinks | steps of the cycle | late steps and needs | anchors | relay framing | listener repair | oracle: uplinks, gather and spread, anchors |
|---|---|---|---|---|---|---|---|---|
| `reference` | 18 | 47 | 44 | 18 | 0 | 22 | 14 | 46, 35, 0 |
| `range-1500` | 29 | 49 | 45 | 74 | 21 | 38 | 41 | 46, 64, 0 |
| `burst-loss` | 19 | 49 | 43 | 45 | 5 | 26 | 53 | 46, 51, 0 |
| `ridges-c` | 38 | 50 | 32 | 62 | 45 | 32 | 57 | 46, 86, 26 |

## What failed, and my wrong guesses

- **I expected hidden terminals to be rare inside a wave.** The root's children are hidden from each other by construction. In one traced cycle of the
  CSMA tree, the root ended the gather with 29 of 134 steps.
- **A grant needs a working path in both directions.** Demand must reach the root and the grant must come back, over up to 13 hops at 1,500 m. 28 of 43 relays had
  no grant. They used the contention time, whose collisions then kept them from getting one. A schedule must not depend on the delivery that it schedules.
- **Ranks from the map fail the same way,** but more mildly: one relay that some radios lack shifts every later slot. A hash per slot changes only that relay's share.
- **I then blamed the ranks alone.** With ranks and depths known to all for free, `range-1500` still took 282 B at 0.986 live over 1,200 s. The backbone itself was often split.
  A split that lasts over 45 s turns every step across it into an anchor.
- **Thresholds on RSSI discard working links.** With a bias of 3 dB, a scored link can read 0 dB. Any link that is heard must count.
- **An unforwarded neighbor is weak evidence of a split.** In a camp of 375, some crewmate's uplinks are always lost twice in a row. Counting only distant neighbors
  whose own relay had echoed them, together with an announced retirement, cut these joins at 1,500 m from about 45 to 2 per 100 cycles.
- **A blackout looks like missing coverage to everyone at once.** No radio may volunteer until it has heard neighbors for a round. The run then recovers.
- **Requests by listeners multiply an upstream loss.** Every listener behind it asks, and nobody can answer: up to 375 requests per cycle.
- No gain: cycles of 7 or 13 s with fewer shards; skipping reports that a near relay has sent (more acknowledgments fail); using idle slots in later turns; repeating whole cycles for listeners.

## What to build on

The scheduled flood is the best by its worst case up to 1,000 radios. Its schedule is what helps: in an existing model of the same flood, with an ideal transceiver, it lowered
the share of collided frames from 18–31% to 4–10%, and the bytes from 179, 267, 304 and 362 to 148, 248, 225 and 286 (`reference`, `range-1500`, `burst-loss`, `ridges-c`, 1,200 s).
On `ridges-c` it also lowered the live share from 0.966 to 0.934, because relays that the terrain isolates still took turns.

Two gaps remain, and each alone rules out the limits:

1. **Late steps cost as much as timely ones.** One lost hop makes a third of a block late for every relay behind it. The oracle retries before its wave moves on, and the
   present teams hide the loss with a backup. A flood needs one of the two.
2. **The election keeps about twice as many relays as a connected dominating set needs,** and still lets the backbone split. Replacing weak links before they break held
   `range-1500` at 0.999 live and 75/160 m over 1,200 s, but with 34 relays and 274 B.

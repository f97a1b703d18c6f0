# Token walks, and the slotted flood

## Problem

[Four prototypes](dissemination-designs.md) had failed on collisions, late fragments and elections. I first tried to remove
collisions altogether with a token, and then built the best earlier design as the protocol `slotted`.

All variants here ran as real nodes, with real codecs, cipher and budgets. Figures are seed 1 of the recorded suite over 700 to 900 s, with the
pessimistic terrain model, and I tuned on them. Cells are bytes, live share and foot radius p50. [Results](../docs/results.md#the-slotted-flood) has untuned seeds.

## The token walk lost

Only the token's holder sends, in a gather and a spread pass. Carrier sense tells it within 4 ms whether the next radio has taken over.
If not, it names a neighbor near that radio as a proxy.

| variant | commit | `reference` | `range-1500` | `burst-loss` | `ridges-a` | `ridges-c` |
|---|---|---|---|---|---|---|
| Depth-first search, reports accumulate in the token | `1e9addf` | 265, 0.989, 60 | 755, 0.550, 688 | 767, 0.897, 75 | 494, 0.996, 60 | 820, 0.657, 140 |
| Polls over a lasting distance-vector tree | `53547a3` | 356, 0.985, 65 | 679, 0.404, ∞ | 717, 0.484, ∞ | 391, 0.967, 65 | 697, 0.520, 1200 |
| Polls over a new tree per cycle, pruned by lowpoints | `32ac382` | 303, 0.976, 65 | 624, 0.602, 330 | 659, 0.495, ∞ | 444, 0.898, 80 | 619, 0.441, ∞ |
| All state in the token, crewmates as substitutes | `1bb681e` | 252, 0.997, 60 | 732, 0.642, 159 | 495, 0.936, 65 | 438, 0.984, 65 | 872, 0.704, 106 |

- I expected about 150 B per relay and cycle. Backtracking, the visited list and retries made it about twice that.
- A walk is sequential, so it has a cliff. Beyond about 25 relays it misses the cycle's end, and the far side gets nothing.
- Every miss set off listeners' requests in contention time: 200 to 400 B of the collapsed runs.
- A lasting tree collected stale children faster than it could shed them.
- Two things worked and were kept: offers in uplinks from which a relay picks the best, and resignation by evidence.

The variants were debugged but hardly tuned. By my estimate, even a perfect one would cost no less than the flood.

## The slotted flood

It differs from the earlier prototype in three ways: invitations, a blind second copy instead of acknowledgments, and no contention time.
Its first run (`3a40c77`) was already stable: 169, 400, 259, 239 and 435 B, at 0.973 live or better.

I measured the settings in random two-level designs of 16 or 32 runs per case. Effects under about 3% of bytes are noise.

| change alone | effect |
|---|---|
| Bypassing weak links before they break | `range-1500` from 400 B and 0.978 live to 338 B and 0.997 |
| A second copy of each step | `range-1500` from 437 B and 0.954 live to 400 B and 0.978 |
| Slots of 130 instead of 80 B | 7 to 14% fewer bytes |
| A frame at 25% instead of 5% of a cycle's reports | 4 to 11% fewer bytes, 2 to 3% more radius |
| A lease of 8 instead of 2 rounds | 25 to 50% fewer entries that are not live. 16 instead of 6 costs 6 to 14% of the bytes |
| Delaying reports that only listeners lack | 2 to 9% fewer bytes |
| Sending requested anchors twice | Fewer `rebuild` violations in most cold starts, with a wide spread |

No gain: slots by a repeating color; two-hop link lists; counting two weak links as a strong one; longer uplinks with more ranges.
Widening a listener's ranges until all needs fit cost 15% of the bytes.

## Wrong guesses and bugs

- **I thought that fewer relays would mean fewer bytes.** From 13 to 20 relays the reference costs 140 to 170 B without a trend, because repair replaces each
  relay that leaves. At `range-1500`, naming the subjects cost about as much as the steps. That is the flood's floor, and why it misses the flat limits.
- After a blackout every radio made itself a relay. A radio must now have heard somebody.
- The chain stayed split: a lookout waited for a link list that it had missed, and forwarding a neighbor's step hid the gap that it bridged.
- **My tuning runs ended before the mass departure.** In whole hours on seeds 11 to 13, its backlog looked like gaps, and `payload-64` and `roster-1000` grew to over 300
  relays at 0.40 and 0.77 live. Invitations now slow down once a relay would win less than three slots of the nominal size. On seed 21 they keep 0.916 and 1.000 live.
- Turning an uplink's anchor into a step cleared an emergency after a quick restart. The [independent check](independent-check.md) found it.

## What remains

- **2,000 radios.** A relay wins about 1.3 slots per cycle, and steps alone fill them. Rounds of 36 and 44 s reached only 0.66 and 0.80 live in 260 s.
  They need about 12 relays instead of 30, or whole blocks.
- **Overload.** Nothing lowers the offered load during a backlog. The next step is a slack level for vehicles from the measured age of the map.
- **`rebuild`.** A listener can ask only once per round, so each lost request costs 15 s. Granting it a relay's slot for an exact list is untried.
- **Last known positions** need an exchange with capacity of its own; see [last-known-evidence.md](last-known-evidence.md).
- **Latency** is about 1 s per hop, which puts the median radius at 65 m on flat ground and 80 m at six hops.

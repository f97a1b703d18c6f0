# Token walks, and the slotted flood

## Problem

[Four prototypes](dissemination-designs.md) had failed on collisions, late fragments and elections. I first tried to remove
collisions altogether with a token, and then built the best earlier design as the protocol `slotted`.

All variants here ran as real nodes, with real codecs, cipher and budgets. Figures are seed 1 of the recorded suite over 700 to 900 s, with the
pessimistic terrain model, and I tuned on them. Cells are bytes, live share and foot radius p50. `docs/results.md` at commit f511c51 has untuned seeds, and `docs/slotted-flood.md` there the final design.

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

## Peers, witnesses and shared slots

The flood then violated `rebuild` in 13 of 15 cases, showed no last known position, and failed 30% of the fault search's seeds.
Rows are from seeds 11 to 13, in runs of 190 to 700 s, or from the fault search's seeds below 1,500.

| change alone | effect |
|---|---|
| Using the last quarter of the relay phase, which a bug left idle, together with the first requests to peers | `range-1500` from 262 B and 80 m to 237 B and 75 m; failing seeds to 6% |
| Strong requests only in reserved slots on a busy channel | Most of the `rebuild` violations that those requests had caused in cold starts; 7 to 31% fewer bytes then |
| Turns for the second and third relay | Median radius 0 to 9 m lower, on the reference from 65 to 60 m, at equal bytes |
| Peer frames avoid a hidden relay's slots | Half as many entries not live on `ridges-c`, and no gain elsewhere |
| A radio without a competitor joins at 0.45 of the full gain | 4 instead of 17 of 1,235 small seeds fail; up to 13% more bytes |
| Optional fields never overhang the uplink slot | 2,000 radios: uplinks from 18 to 13 B |
| A round of 36 instead of 28 s for 2,000 radios | From 309 B and 0.71 live to 120 B and 0.97; 76 B and 0.99 at 40 s with fewer requests. The median radius is then 216 m |
| One answer settles all offers of newer tracks | 5 of 20 instead of 8 of 16 seeds of `all-restart.toml` are late |

What failed:

- **Joining without an invitation runs away** (535 B on the reference), and so did lone joins in a camp until they were limited to four heard relays.
- **Skipping what other relays have sent,** or what a near one has, saves new steps but costs more in repeats and requests: 0 to 10% more bytes.
- **A quorum of two witnesses** cut the vanished entries of `overlapping.toml` from about 600 to 60 to 190 per seed, but one of 32 runs violated `ordering`. Late is better.
- **Asking all witnesses again in each round** congested mass restarts. They now say in their uplink that they have news.
- **Starting the queries at 65 s,** for fresher answers, missed neighbors that left earlier: `ordering` on 20 of 20 seeds of the [independent check](independent-check.md)'s
  scenario. With queries from 35 s after the first fix, repeated at 65 s, it has none.
- **Not repeating a raised flag that the track carries** let a clear from old storage override it. The default protocol's tests, run on the flood, found that.
- No gain: resigning in favor of a near relay with the same links; wider bounds on foot under a backlog; sending requested anchors twice, now that peers repair the tail.
  Exponential backoff and a second turn for replies showed no measurable gain either, and were kept as protection.

## What remains

- **The 120 B limit on the 14-hour reference,** which the default must meet. [Two other designs](opportunistic-forwarding.md) did no better.
- **The removal of the old layer** is prepared in commit `8ccad69`, with a conversion of stored records. It predates this section's changes. Of 275 tests of
  behavior that I ran on the flood, 22 failed before the last fixes: 8 on leap seconds, 6 in the daemon, 3 on storage, 2 on low batteries, 2 fault searches and the flag above.
- **Cold starts over many hops** are limited by throughput: a bridge wins a twentieth of the slots, because relays in the same crew count as rivals.
- **Witnesses** share the few idle slots of a crew. One broadcast query with several answers would need fewer.

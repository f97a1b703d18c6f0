# Coded gossip: from the prototype to the product

[protocol-prototypes.md](protocol-prototypes.md) has the design and the alternatives that lost. This entry has what changed
when `combined.cpp` became `src/protocol/gossip`. Models made the measurements.

Unless stated, B is bytes per radio per minute from 120 s on, in runs of 330 to 480 s on recorded movement, with track seeds 1 to 3.
Latency is the mean age of a report in whole seconds when it is first applied. On flat ground, runs repeat within about 1%.
**Over ridges they differ by 10% in bytes and tenfold in stale entries,** so single ridge runs below are hints.

## The problem

The elected relays of the default protocol cost 575 B at six hops, with a median radius of 330 m, and the radios mostly waited
([where-the-time-goes.md](where-the-time-goes.md)). The prototype held 218 B and 70 m, but passed its messages as objects, and had
no storage, flags, clock steps, budget or transmit lead.

## What the port had to decide

| question | choice | why |
|---|---|---|
| How a bare report is coded | Its raw codeword without trailing zero bytes; a body over 8 bytes has a digest | No flag bit. 57% of the bodies are empty, so any added bit costs 2.3 B |
| The bitmap's code | 14-bit integer probabilities | Both ends must agree. Mixing two rates, a depth prior and skipping the own report gained 2 to 5% of the bitmap offline, and were dropped |
| Fitting a digest | Plan with estimates, encode, and plan again if it is too long | The prototype's ideal code lengths do not exist |
| The busy share | Received airtime | A host with listen-before-talk cannot sample the carrier |
| The interface | `CodedNode` has the duties, and one concrete `Disseminator` | A virtual interface would have had one implementation. The old layers stay as they are until they are deleted |

With the constants of `tuned.cpp`, the first run gave 114 B on `reference`, 214 on `range-1500`, 279 on `ridges-a` and 378 on `ridges-c`,
as the prototype did.

## Changes that gained

| change | how it showed | without | with |
|---|---|---|---|
| Check the demand four times a second, not once | All extra frames fell into the first 0.3 s of a second | `lookout-chain` 0.9931 live, p95 148 m | 0.9995, 105 m |
| Pass an anchor on to long-standing sites; anchors count as backlog | After a cut of 90 s, an anchor was requested hop by hop | Half of the maps whole after 58 s, 99% after over 150 s | 28 s and 81 s |
| An anchor or its request waits 4 s, not 14 | The tail of the same merge | 99% after 81 s (flat) and 71 s (1,500 m) | About 40 s on both |
| An extra frame may run over two slots of distant radios; backlog limit 800 bits | Over ridges, extra frames had 51 B of room, and 60% of that went to framing and naming | `ridges-a` 349 and 435 B, `ridges-c` 393 and 490 | 292 and 359, 373 and 422 |
| ...but not near a radio that hears a quarter of the roster | Such a hub loses every long frame | `lookout-chain` 0.95 live, 662,844 `rebuild` violations | 0.989, none |
| Rarer extra frames, more digests in the own slot, more weight for suppliers | A Plackett-Burman design over 23 constants: the slot threshold bought 0.11 s for no bytes | `reference` 123 B at 2.40 s, `range-1500` 231 at 4.2 s | 114 at 2.53 s, 212 at 4.9 s |
| The slack rises later on an idle channel | Ridges have latency without congestion | `ridges-c` aboard error p95 226 m | 168 m |
| No deferral on a busy channel | See below | 5 kbit/s 0.930 live | 0.988 |
| Slots of a small roster as short as among 400 radios | An eager cold start of 100 radios collapsed on a channel that was 96% idle: each slot of 150 ms carries one extra frame | 173,905 `rebuild` violations, whole after 229 s | None, 34 s |
| A gap of two rounds requests the anchor | Neighbors that skipped a report by an anchor cannot supply it, so the entry went stale first | `lookout-chain` worst subject 0.874 | 0.930 |
| Requests repeat after 0.2 of the report's age, not 0.35 | The same | `ridges-b` worst observer 0.955 | 0.998 (at 0.15) |
| Urgency grows with the 1.6th power of 400 / radios below 400 | Few slots carry few digests | `roster-100` median radius 72 m at 157 B | 60 to 64 m at 204 B |
| A radio that sees two variants of one report floods both, and their subject sends a keyframe | On real processes, maps stayed live at a wrong position after a spare device with the same number was switched off | 3 of 6 maps wrong | 90 of 90 harness cases recover |

One second of latency trades for about 30% of the bytes on `reference`, whose median radius of 60 m allows 2.55 s.

## Two mechanisms of the prototype that were removed

The first showed in hour-long runs of the built-in suite on seed 101, the second in a test of the cold start. They were compared in runs of 180 to 720 s on seeds 1 to 8.

| mechanism | with | without |
|---|---|---|
| The slack aboard widened with the share of radios aboard | `evacuation`: 229 B, aboard error p95 396 m (limit 200). Among 1,000 radios: 120 B, 932 m | 273 B, 155 m. Among 1,000: 184 B, 268 m |
| A cold start sent extra frames 20 times as eagerly | `reference` whole after 30 s. Seven starts over ridges: 524 B, 0.976 live in the third minute | 34 s. 440 B, 0.9985 |

The first buys bytes with accuracy that the limits do not allow. An evacuation of 2,000 radios may need something like it again.

## Wrong guesses

- **"The overload is a collision collapse, so send less."** At 4 kbit/s, 45% of the receptions collided while the busy share read 0.3. I
  built an estimate that collisions do not bias (the strong neighbors' airtime, scaled by the neighbor count) and deferred harder. Every step
  made it worse: 0.83 live fell to 0.68, 0.54 and 0.41. The throughput of a hop was the limit. The deferral is now gone.
- **That estimate also broke bridges.** A radio on a summit has no strong neighbor, so its own frames counted 95 times, and it priced itself
  out. `ridges-c` fell to 0.92 live. It is gone too.
- **Stochastic search over 36 constants** gave three generations in 16 minutes on a shared machine, and its gradient was noise. Orthogonal
  designs on the flat cases, and reading the frames of the slowest radio on the others, found everything above.
- No measurable gain, so not kept: sites for weak neighbors with a high supply, a backlog term for step requests, treating an old gap's wait like an anchor's.

## Bugs that the ported tests found

- An extra frame that was planned before the own report could use the rest of that report's slot, and so its nonce.
- Profile frames of one second shared a nonce. They now have 24 random bits.
- A low battery first divided the urgency by 10, and then delayed forwarding by 8 s. Both would slow a mesh in which every battery is low. A digest
  now states a low battery, and a radio sheds forwarding only to a strong neighbor that has more charge.

## Where the bytes go over ridges

Of the parity rows on `reference`, 70% give nine or more receivers at least half of their worth, and 8% give that to nobody. On `ridges-c` these are
27% and 24%. Each site sends the stream of reports about 2.3 times. Crews drop out for minutes, and their return trickles over a weak link: each old
report then crosses the whole mesh alone, at 8 to 10 bits for its name. Lists are 55% of the naming on `ridges-a`.

## What stands between the figures and the goals

`docs/results.md` at commit f511c51 has the figures on seeds that were not tuned on. The shift costs 1.35 times the oracle, the flat conditions
1.1 to 2.1 times, and the ridges 2.1 to 2.5 times.

- **Collisions are invisible to the load control.** The busy share counts received frames. With a capture margin of 14 dB, fault search seed 31000186 spends 2,000 B
  and its maps stay incomplete, while the price stays low. The urgency of a small roster drives it: with an exponent of 1 instead of 1.6, it keeps every promise.
- **2,000 radios collapse in a departure,** at 492 B and 75% live. Nothing has been tuned above 1,000 radios.
- **Over ridges, naming is the largest cost,** and the reconciler's comparisons after each short separation add to it.
- **Last known positions** are released late or too early in sparse partitions; see [reconciler.md](reconciler.md).
- **The simulator needs about twice the CPU time** of the default protocol: 33 CPU minutes for the shift.

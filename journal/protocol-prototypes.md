# Dissemination prototypes

## Problem

At six hops the protocol of commit e62bc52 spent five times the oracle's bytes, and over ridges three to four times, because
[the radios mostly waited for each other](where-the-time-goes.md). Patches to relay election had stopped gaining
([earlier designs](dissemination-designs.md)). So whole designs were written as scratch nodes for that commit's simulator, channel and scorer.

**Commit 923513c has their sources in `lab/`, and the full notes in `lab/notes/`.** Commit 44c8601 removes them. They build against e62bc52.
Models wrote the code and the notes, and made all measurements.

Figures are bytes per radio per minute (B) from about 300 s on, in single runs of 420 to 900 s on seed 1, on which the prototypes were tuned.
A triple is `reference` / `range-1500` / `ridges-c`. Noise is about 3% on flat ground. Over ridges it is 10 to 15% at best: the channel's seed
alone moves one prototype between 315 and 592 B. Messages travel as objects with ideal code lengths. No prototype has flags, storage, a clock error or a transmit lead.

## The designs

| file | idea | B | verdict |
|---|---|---|---|
| | The oracle | 80 / 109 / 162 | |
| | The default protocol of e62bc52 | 123 / 647 / 623 | |
| | `slotted` of e62bc52 | 147 / 246 / 459 | |
| `rooted_tree.cpp` | Gather to a root, spread sealed blocks, repair by polls | 166 / 321 / 334 | Lost: 0.71 and 0.80 live in the hard cases |
| `cluster_streams.cpp` | The best-informed member of a crew sends its stream; leases for bridges | 150 / 208 / 344 | Lost: it saves 12 to 55 B of naming, and pays 18 to 33 B of framing and upkeep |
| `trickle.cpp` | Uncoded Trickle in the own slots, with subscriptions | 134 / 224 / | Lost |
| (first versions of `compass.cpp`) | Uncoded forwarding by estimated lack | 151 / 240 / 362 at best | Lost: naming a report costs 3.4 to 4 bits, as much as the report |
| `coded.cpp` | A bitmap of held reports and parity over all of them, in the own slot | 102 / 173 / 263 | The mechanism that won. Modelled decoder, no checksum |
| `compass.cpp` | The same, routed by compass sectors, without a neighbor table | 101 / 186 / 311 | The simplest routing, but 11 to 19% dearer |
| `directory.cpp` | The same, with a replicated cluster directory as the bitmap's context | 99 / 154 / 238 | Cheap, but needs another replicated structure. Modelled decoder |
| `wave.cpp` | The same, with positions as the bitmap's context | 101 / 152 / 237 | The cheapest, but both ends disagree on positions after a merge. Modelled decoder |
| `coded_real.cpp` | `coded.cpp` with real GF(2) elimination and a checksum | 115 / 191 / 315 | The checksum costs 9 B, and real elimination 1% |
| `scale.cpp`, `large.cpp`, `chain.cpp`, `integrated.cpp` | Overload, large rosters, cold starts along chains, and plain payloads | 129 / 214 / 315 for the last | Merged into the next |
| `combined.cpp` | All of those mechanisms, with the real decoder | 132 / 218 / 322 | **Chosen as the start of the product,** as the most robust |
| `tuned.cpp` | The same with higher thresholds | 112 / 204 / no gain | Two accuracy limits over ridges are missed |

With 800, 1,500 and 2,000 radios (25 km, 40 km and a crowded camp) `combined.cpp` keeps every entry live for 190, 366 and 158 B. The default
protocol keeps 62, 37 and 88% live, and `slotted` 100, 82 and 97%. On seven other workloads with up to 700 radios `combined.cpp` costs about
as much as `slotted`, while `wave.cpp` spends 12 to 36% less on seven of eight. No prototype was both the cheapest and the most robust.

## Why the others lost

- **Elections run away or split.** Streams elected 40 to 98 relays, because a request after a loss does not tell a needed relay from a redundant one.
- **A tree is bistable.** 15 to 45% of the reports missed their block. Each then cost a byte in every copy, and longer frames collided more.
  Without collisions it still took 140 / 242 / 292 B, so a better medium access would not save it.
- **Uncoded forwarding repeats too much.** The estimate was 2 bits of naming and 16 copies of a report. It took 22 to 70 copies, and 23 without any loss:
  each crew member acts on its own incomplete view. With the winning bitmap and trigger, plain payloads cost 178 / 295 / 532 B against 129 / 214 / 315.
- **Geographic sweeps** took 205 to 269 B against 182 at six hops. A frame that serves one direction loses the coding gain.

## What each mechanism gained

Each pair was measured when the change was made, so the other settings differ between rows.

| mechanism | case | without | with |
|---|---|---|---|
| Stored parity frames, solved jointly | The triple | 226 / 426 / 598 | 106 / 180 / 254 |
| A radio's own anchor as a codeword | 1,000 radios | 260 B, 0.955 live | 76 B, 1.000 |
| Urgency weighted by the population behind a neighbor | `ridges-c`, equal bytes | 6.4 s of latency | 4.7 s |
| Short slots with one rotating long slot | 2,000 radios | 0.07 live | 1.000 |
| Two radios in one short slot | 1,500 radios on 40 km | 396 B, 0.967 live | 310 B, 1.000 |
| Plain payloads beside parity | Cold start of 2,000 | 0.58 live; 0.36 with plain alone | 0.998 |
| Plain codewords cancelled in stored frames | The same | 0.78 live | 0.9998 |
| Slack from the measured latency | Airtime budget of 0.3% | 0.79 live | 1.000 |
| Thresholds that rise with the busy share | 5 kbit/s, two seeds | 0.93, 0.73 live | 0.98, 0.97 |
| An anchor request names one responder | Repeated restarts | 225 B | 155 B |
| A live count, and a missing set after a boot | Cold start of `lookout-chain` | 145 to over 200 s | 71 to 84 s |
| Faster polling after own extra frames | 1,000 radios over ridges | 0.75 to 0.92 live | 0.994 to 0.999; a rolling restart costs 45% more |
| Positions as the bitmap's context | Six hops; 1,500 radios on 40 km | | 10% and 28% fewer bytes; the worst observer of `ridges-a` falls from 0.988 to 0.941 |

## Parity needs a checksum

If two radios hold different codewords for one report, every unknown of a frame decodes to garbage, which is then forwarded.

| guard | injected conflict | wrong entries | B |
|---|---|---|---|
| None | One report | 40,573,974 | 687 |
| Surplus rows | One subject, persistent | 9,272 | 217 |
| 32-bit checksum | The same | 0 | 212 |
| Checksum, conflict search and quarantine | The same | 0 | 118 |

With five conflicting subjects, about 8,000 wrong candidates an hour reached the checksum. Sixteen bits would accept one every eight hours.
The decoder takes 59 KiB with 8 frames and 512 columns; 26 KiB cost 13% more bytes over ridges. Its mean load on an emulated Cortex-M4
is about 1%, but one call took 18.7 million instructions, so it must work in slices.

## Tried without a gain

| change | result |
|---|---|
| Feedback as a count of lacking symbols, instead of a bitmap | 198 to 195 B. A relay's set is never complete while reports are in flight, so it must be named anyway |
| Parity of 0.8 times the estimated lack | 232 B at six hops and 548 over ridges. Decoding is all or nothing |
| Reed-Solomon or Cauchy codes | At most 2%, and they cannot take symbols of one bit |
| W-LSB coding against the last 1 to 3 reports | 4.3 to 7.7 bits per report against 3.1 |
| Sending whenever a frame is full | 23 to 29% more bytes. Someone else usually serves demand of low weight |
| The true holdings of all neighbors, as an upper bound | Lower latency, but no fewer bytes |
| No collisions, as an upper bound | 2 to 3% fewer bytes, so coloring cells has nothing to gain |
| Selecting reports by value per bit | It fragments the window: 0.67 to 0.59 live at 5 kbit/s |
| A price that follows the latency | It starves bridges |
| A hold-down of 45 s for new links | 37 to 64 B less on `ridges-a`, but a returning crew appears 45 s late. Rejected |
| Four radios in a short slot | 83 B against 65 with 2,000 radios |

## What no prototype solved

1. `combined.cpp` fell to 47% live with 2,000 radios at several fires around one camp, where the default protocol kept 99%. The channel was 80% busy,
   and half of the bytes named old reports. A late report costs more bits, which makes it later.
2. Anchors are costly: a rolling restart takes 603 B, and 100 restarts among 2,000 radios miss `rebuild`.
3. Severe overload is bistable on some seeds, and the slack control widens vehicles' radii on long paths.
4. Above 600 radios the 95th percentile of the foot radius is 440 to 600 m in short runs, against a limit of 400.
5. Vehicles make 7% of the reports and 40% of the bits.
6. Owned short slots would need 132% of the round at 6,000 radios. `roofline.cpp` counts 39% of the channel at the camp as the least for that roster.

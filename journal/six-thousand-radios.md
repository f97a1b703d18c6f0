# Toward 6,000 radios

Models made the measurements, with single runs. Seed 1 tuned, seed 301 prompted the last three rules, and seeds 302 and 303 judged. B is bytes per radio per minute from time 0.
*Lag* is the median radio's missing reports, in seconds of the stream. *Short* is the perimeter of 10 km x 4 km. *Long* is 40 km x 12 km, with a quarter of the radios in camp.
A *warm* run hands every radio the first keyframes, in a scratch build.

## The problem

| at commit 6108c66c | round | B | live | on foot: error p95, radius p50 / p95 (m) | promises |
|---|---|---|---|---|---|
| 3,000 short, 900 s | 30 s | 96 | 0.9993 | 50, 153 / 605 | kept |
| 6,000 long, 300 s | 43 s | 183 | 0.17 | ∞ | `rebuild` broken |

A radius grows at vehicle speeds from 20 s of age on. The limit of 400 m so needs a round plus latency of at most 31 s, which no latency gives at a round of 30 s.
At 23 s, the mesh was saturated: a lag of 7 to 12 s even when warm. The error limit of 40 m also excludes an error bound of 40 m.

## The roofline

This is the share of time at the radio with the most neighbors. A report frame has 11.5 B, and each neighbor's is heard once. Forwarding takes 1.5 times the stream of 3.5-bit codewords:
three relays with two-way parity, and 15% loss. Names are free, and headers take 2.7%. It is a count, not a proof.

| | neighbors | round | reports | forwarding | total | roster at 100% | cold start |
|---|---|---|---|---|---|---|---|
| 3,000 short | 948 | 25 s | 17.4% | 6.4% | **24%** | 13,800 | 11 s |
| 6,000 long, accurate | 1,686 | 25 s | 31.0% | 10.1% | **41%** | 15,200 | 29 s |
| 6,000 long, only live | 1,686 | 45 s | 17.2% | 6.8% | **24%** | 27,300 | 22 s |

| measured | steps per second to every radio | keyframes per second | largest roster that holds | share of the roofline |
|---|---|---|---|---|
| Short | About 170 | 35 | **3,000** | 22% |
| Long | About 105 | 23 | **2,000**, live but with wider radii | 13% |

The rates are those at which a backlog drained. So the report frames are not the limit, and shared slots alone cannot close the gap. A radio receives 2.5 digests a second at any rate of sending.
Over half of a digest is names, since each index is named for as long as it is in flight, and that time grows with the hops.

## Short slots

Lanes already shared the short slots, with partners that change each round. These runs have 3,000 short, a round of 25 s and the same tracks.

| radios per slot | short slots' share | warm: lag, B in the third minute | cold: lag at 150 s, B over 300 s |
|---|---|---|---|
| 3 | 25% | 5.6 s, 94 | 10 s, 122. Two maps missed `rebuild` |
| **4** | 18% | | 7.6 s, 138 |
| 10, at 10 dBm, forwarded by crew mates (63708328) | 7% | 6.0 s, 146. The worst subject was 10% live | |

At a round of 23 s and before the next section, 2 per slot had a warm lag of 7.8 s at 92 B, and 3 had 7.5 s at about 127 B. Two leave too few long slots for the cold start.
A receiver captures the nearest sender at any common power, so a low one only loses the far receivers. The time that sharing frees is then spent on forwarding what one frame at full power had delivered.

## Access by utility

A model of 70 lines, with bit sets and ranks, reproduced the saturation in 1.5 s per run. A search over 22 of its parameters found a third of the lag at two thirds of the bytes.
Removing them one at a time left two: strong sites only, and senders that are chosen by the bits that their sites lack, **at the slot**.
[An earlier attempt](backlog-batches.md#what-failed) had the priority, but drew the slot up to 3.5 s ahead, when the next frame had long changed it.

| change | without | with |
|---|---|---|
| A weight of the utility's fourth power, drawn within three slots and confirmed in the slot | 3,000 short, warm: lag 6.6 s, 18.5 digests a second, p95 395 m | 4.2 s, 15.8, 293 m |
| Keyframes count with their width, the unit grows only from 15 s of latency, and 2 attempts per slot in a backlog | 3,000 short: lag 24 s at 150 s | 13 s |
| The same on 2,000 long | 51 s at 210 s, without utility | 31 s |
| Attempts grow with the path factor, to 6 | 31 s | 14 s, and 99.1% live over 420 s |
| Overdue own requests count as utility, and their priority is squared | 2,000 short: worst observer 0.77 and 0.92 | 0.99 |
| The slack on foot does not rise | 3,000 short: all left level 2 in one round, with 8 to 10 bits per report | 4.8 bits |
| An own report without an echo gains utility | 2,000 short: 12,806 stale entries, for up to 41 s | 1,486, for up to 24 s |
| Strong neighbors serve a lagging radio in plain outside a backlog too | 3,000 short: a lone driver stayed behind, 0.24 live | 0.96. One run, so it may be chance |
| The unit grows from 8 s instead of 15 | `area-2000`, seeds 1 and 2: 82,000 and 203,000 `rebuild` violations | 42,000 and 55,000 at 9 s; 31,000 and 25,000 at 6 s |

The round now stays at 25 s, and the error bound at 28 m, up to 3,000 radios. That bound took the error on foot from 45 to 37 m, for 0.5 bits per report.
It also rises gradually from 616 to 800 radios. Stored tracks are bound to it, so the core converts those of the previous default.

## What failed

| attempt | result |
|---|---|
| Only neighbors with 12 dB form sites | The model's largest gain. In the simulator, a lag of 5.6 s against 3.8 s: its sites are smaller, and it has the true reach |
| Digests in the own slot only when urgent | A lag of 14 s. They are the sample from which the contenders are counted |
| Reports released in blocks, so that one sweep names each index twice | In the model, 3.1 to 3.9 s against 3.0 s, and no fewer bytes |
| 4 attempts per slot everywhere, and no cap on the weight | 3,000 short: a lag of 28 s against 13 s at 150 s. Only the long fire gains |
| Forwarding only the subjects within 8 km | In the model of 6,000 long, a lag of 16 s for a quarter of the roster. Names still fill the frames |
| Forwarding no report older than 1.5 rounds (34e4b36d) | 3,000 long: 49% live against 26% at 180 s, and falling. But 860 subjects were never shown, against 95, and a cold start of 2,400 needs those reports |

## Beyond the capacity

6,000 long, for 330 s with ten raises, has a round of 35 s and six radios per short slot. It is **16% live** at 250 B, and breaks `rebuild`. No other promise is broken.

| distance of the subject (km) | to 2.5 | to 5 | to 10 | to 20 | beyond |
|---|---|---|---|---|---|
| Live at 120 s | 0.93 | 0.65 | 0.31 | 0.06 | 0.02 |
| Live at 330 s | 0.92 | 0.28 | 0.03 | 0.00 | 0.00 |

Every raise reached every map, in a median of 15 s and at most 39 s. The positions do not degrade evenly: frames serve the oldest demand, so all forwarded entries turn stale together.
By 270 s a map had a track of 91% of the subjects, with a true age of minutes. The steps then expire from the window, and the tracks stop advancing. This is a collapse of forwarding, and it is not solved.

| other sizes | live over 360 s | `rebuild` | then |
|---|---|---|---|
| 4,000 short | 0.92 | 36 maps miss it | Live from 240 s on, with a lag of 5 s |
| 2,400 long | 0.93 | 192 maps miss it | Live from 330 s on, with a lag of 15 s |
| 3,000 long, 330 s | 0.32 | All miss it | The lag grows by 0.2 s per second |

So the cold start sets both limits, and `provision` refuses more than 3,000 people on shift. Rosters of up to 8,192 numbers still run, since most numbers can be spares.

## Result

| case | B | live | worst subject / observer | on foot: error p95, radius p50 / p95 (m) | limits missed |
|---|---|---|---|---|---|
| 3,000 short, 900 s, seed 302 | 110 | 0.9999 | 0.97 / 0.98 | 35, 116 / 316 | bytes |
| The same on seed 303, with a transmit lead of 5 ms | 126 | 0.9993 | 0.96 / **0.71** | 38, 123 / **453** | bytes, and the two in bold |
| 2,000 long, 600 s, seed 302 | 373 | 0.994 | **0.94** / 0.98 | **42, 183 / 803** | those in bold |
| 1,500 on 40 km without a camp, 600 s, seed 302 | 352 | 1.0000 | 0.99 / 1.00 | 37, 133 / **488** | bytes, and the one in bold |

No promise is broken. Seed 303 has three minutes at 140 to 160 B, which were not traced. So 3,000 radios are at the limit, with no margin.

## The roster's size

`ridgeline sweep --vary generator.radio_count=...` ran the short fire for 480 s on seed 302, with [the sector table](sector-table.md). `benchmarks/results/roster_plot.py` drew it.

![Bytes, live share and radius against the number of radios](roster-size.svg)

| radios | 100 | 200 | 400 | 600 | 616 | 660 | 720 | 800 | 1,000 | 1,250 | 1,500 | 2,000 | 2,100 | 2,500 | 3,000 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| B | 192 | 147 | 118 | 112 | 110 | 105 | 97 | 91 | 100 | 84 | 86 | 88 | 95 | 115 | 118 |
| Radius on foot, p50 (m) | 59 | 60 | 60 | 72 | 72 | 81 | 91 | 103 | 108 | 108 | 108 | 109 | 111 | 113 | 118 |
| p95 (m) | 97 | 102 | 100 | 117 | 116 | 134 | 165 | 209 | 235 | 252 | 252 | 281 | 281 | 281 | 348 |

All are at least 0.9997 live, and none breaks `rebuild`. The step at 616 radios is gone. The sector table ends at 1,000 radios, where access by utility starts, and the bytes have a local peak there.
At 3,000, the worst subject is 0.94 live in this shorter run.

## What stands in the way

- **Bytes.** Of 122 B among 3,000 on seed 301, report frames take 28, and names and the digests' headers 46. The limit of 70 B needs names that are nearly free.
- **6,000 long** needs 170 steps a second at a round of 35 s, and 20 keyframes a second beside them. The mesh gives about half. In its backlog, half of a frame is a list at 9 bits per report.
  In the model, even codewords of 1.5 bits and a round of 45 s left a lag of 15 s.

## The worst map of 2,000 over an hour

On seed 501, `blackout-2000` and `evacuation-2000` are 99.99% live at 91 and 92 B, but their worst observer is 0.93 live, against a limit of 0.95. Both met that limit on seed 101 before access by utility.
The stale entries fall in minutes 32 to 42, after the departure, and the longest lasts 10 to 12 minutes. The probable cause is the one on `area-2000`: a radio that has fallen behind adds little to any sender's utility. It is not traced.

# Coded gossip among 2,000 radios

Models made the measurements, with single runs on track seed 1 of 180 to 500 s. B is bytes per radio per minute. The system is bistable near its
capacity: two runs of `fires` that differed only in their random draws were 97.5% and 99.4% live. [docs/results.md](../docs/results.md) has the
figures on other seeds.

| name | shape |
|---|---|
| ring | `roster-2000`: a perimeter of 10 km x 4 km. In *evacuation*, all drive |
| fires | Three perimeters of 5 km x 3 km around a camp of 300, within 13 km x 9 km |
| area | 11 km x 9 km, with 15% in a camp |

## The problem

At f511c51, ring was 54% live at 585 B, and area 14%. A trace of each digest, and of each radio's lag, showed five causes in turn.

## Changes that gained

| cause | change | without | with |
|---|---|---|---|
| 11 frames per slot, several within carrier-sense range: hundreds contended in a backoff range of 11 sense times | Bound the attempts by the number of contenders ([coded-fault-search.md](coded-fault-search.md)), with a backoff density that grows exponentially | ring 54% live | 95% with only a fixed sixfold wait and no access gain |
| The cold start moves 64 kbit of keyframes to each radio | A plain payload codes keyframes like anchors | 34 keyframes per frame | 48. With the first change, ring is 99.97% live |
| Missing sets and their answers duplicated the keyframes in flight | Each newly seen subject postpones the set | 313 B in the second minute | 248 B |
| 256 rows per layer held 110 reports, or 1.5 s of them. Half of the frames were truncated at a third of the slot | Rows, columns and items grow with the roster | p95 on foot 523 m | 443 m. The decoder grows from 59 to 259 KiB |
| A radio that lacked more than its site's parity could decode nothing, and its requests had no urgency for 30 s | Overdue own requests count as backlog | Worst observer 0.70 | 1.000 |
| Among 500 contenders, that radio sent one frame in 140 s | Priorities by the wait of own requests, which the estimate of contenders weighs | Evacuation: worst observer 0.89 | 0.99 |
| Driving codewords have 20 bits, or 7% of the bit rate. The mesh forwards about 3.5%, and the slack followed the latency a minute late | The slack aboard follows the codewords' bit rate | Evacuation: worst minute 0.64 | 0.999, with an error aboard of 585 m |
| 100 restarted radios asked for every baseless report and for each other's old ones | Neither, while over 400 anchors are missing | Others 95.1% live | 99.8% |
| The round of 28 s | 22 to 25 s | ring: p95 on foot 439 m at 90 B | 348 m at 100 B |
| Hidden extra frames destroyed the owners' digests | 2 attempts per slot, in slots whose owner is 2.1 reaches away | fires 37% live | 99%, with the next row. On ring alone, 3% fewer bytes |
| In a backlog, a list names a report for the one site that asked | A bitmap's index is worth 1.33 bits there, not 0.33 | fires 87% live | 99% |
| In a backlog, each radio finds other subjects silent, and the comparisons jammed the reports | They are suspended then | fires 22% live, 224 B of control | 97% |

A keyframe after every unechoed report, which [the restarts needed](track-fetcher.md), collapsed fires again, to 30% live on channel seed 101: a backlog also delays echoes.
It now takes six bitmaps that cover the report. fires is then 98.3% live over 900 s on that seed, and both restart tests still pass.

Rules for grouped slots leave rosters of up to about 500 radios bit for bit as they were. They were not tried on equal slots, except for the choice of
slots, which gained 2% at six hops.

On `lookout-chain`, the second lookout lost every extended frame of the third for 50 s: the camp's owners, 3.6 km away, jammed it, and the sender could not know.
Two in five extra frames now stay unextended. With a half, the worst subject of ten cold starts was at least 0.92 live, against 0.31.

## What failed

| attempt | result |
|---|---|
| Doubling a radio's wait after each deferral | It held ring, but so did the estimate of contenders, which also sees interference beyond carrier sense |
| Ignoring the requests of weak neighbors, or fewer sites | No fewer bytes |
| Owned short slots | ring 99.2% live, with a median radius of 269 m |
| A planner that may skip sparse old items for a denser range | fires 68% to 85% with cheap bitmaps, and no gain once bitmaps were worth more |
| Parity of 0.75 or 1.3 times the lack; favoring plain or parity payloads | fires 25% to 94% |
| Digests in the own slot only when urgent | fires 87% |
| A hexagonal lattice of senders, shifted at random in each slot | area spreads its keyframes as fast with half of the frames, but its steps still pile up: 22% live |
| Starting the radios over six rounds | area 49% to 71% live. So the cold start is not the only cause |

Wrong guess: that crews have consecutive numbers, so that bitmaps would have runs. The generator numbers radios at random.

## What stands in the way

[backlog-batches.md](backlog-batches.md) corrects the first three items.

- **area collapses.** A radio receives about 2 digests a second at any rate of sending, since frames reach 0.9 km under interference. A report must be named
  to a radio 15 to 20 times to cross the mesh. At 900 names per frame, that carries about 100 reports a second if every frame is well aimed, and 80 are made.
  Lists of old reports, at 11 bits each, then take the rest. The remedies are longer hops, by senders that are chosen by position and stay the same, or cheaper names.
- **2,000 radios on 40 km x 12 km collapse too,** at 40% live; see [their table](where-the-time-goes.md#2000-radios-on-a-perimeter-of-40-km-x-12-km).
- **fires has about a fifth of spare capacity.** It drains its cold start in two minutes, costs 170 B, and has a median radius of 240 to 400 m. The deleted protocol kept it 97% live at 90 B
  and 141 m, with sweeps that name nothing.
- **ring costs 100 B at rest.** 29 B are framing, 28 naming and 39 parity. An extra frame has rows for 214 reports, while the median neighbor lacks 8 and the 90th percentile 88:
  of 500 radios, the one that has missed the most frames sends next.
- **The slack oscillates under overload.** When all radios leave a level in one round, the mean codeword grows from 4 to 7 bits.

# Draining the backlog of 2,000 spread radios

Models made the measurements, with single runs of 120 to 360 s on track seed 1, unless a row says otherwise. Runs that differ only in their random draws
differ by up to a third in the lag, so only larger differences count. [large-roster-gossip.md](large-roster-gossip.md) names the shapes.
A radio's *lag* is the reports that it has not applied, in seconds of the stream. It is given as median / 99th percentile over the radios.

## The problem

area was 20% live and stayed so. The earlier entry blamed the capacity of the steady state. That was wrong: when a scratch build handed every radio all
keyframes, area was 99.98% live, with a lag of 6.5 s. The cause was the backlog. The keyframes take 100 s to spread, and four rounds of steps pile up behind them.
A frame then named 450 old indexes and a list of 60, and a radio gained fewer reports than the 83 per second that are made.

A model of 100 lines, with bit sets for reports and ranks for the decoder, reproduced the collapse 30 times faster than the simulator. It ranked the ideas,
but had only 1% of lagging radios where the simulator had 10%.

## The design

A *batch* names all rounds of some consecutive subjects. A subject is held up to some round, so four rounds cost about 2.2 bits and not 3.4, and a keyframe
travels with its steps. The sender takes the subjects that are of most use to its sites. The rules blend in between 1,000 and 2,000 radios, and while the latency
rises from half a round to 0.7 rounds. Smaller rosters are unchanged bit for bit.

| step, on area | lag at 150 s | live, over 150 to 210 s |
|---|---|---|
| Before | Grows without end | 27% |
| A window of 6 rounds, and no missing sets | Grows | 41% |
| The most useful range of indexes, and priority by its use | | 66% |
| Batches | 26 / 85 s | 75% |
| Batches, and half as many attempts | 20 / 89 s | 80% |
| Batches, and only neighbors with 9 dB form sites | 20 / 88 s | 80% |
| All three, and requests that weigh as much as a site | 16 / 85 s | 86% |

The median then drained, but a tenth of the radios never did. A radio that misses two batches with the same subjects lacks more than the next one's parity.
It then loses every later round of them too, and consecutive batches name other subjects, so its stored frames do not combine. These rules trade some of the median for that tail:

| rule | evidence |
|---|---|
| A report's value doubles 0.7 times per round of age, parity has a surplus of 20%, sites need 12 dB, and a parity frame leaves a request pending that is twice its rows | Together: 15 / 36 s at 360 s. With 9 dB, and without the surplus and the last rule, 18 / 146 s |
| A frame that is mostly for a lagging radio stays a list of the oldest items, and strong neighbors answer it in plain | fires: 5 radios never recovered before, and none after. area: 24,130 `rebuild` violations against 6,263 |
| No missing sets and no track comparisons while the backlog drains | fires: a lag of 41 s against 10 s at 180 s. area: receptions fell from 1.6 to 1.0 per second when the comparisons resumed |
| Batches only while reports are late | 100 restarts among 2,000 had 3,165 `rebuild` violations without, and none with it. A restarted radio has anchors and no old codewords, so it decodes no batch |

Access by utility later made the rule of 12 dB harmful: a crew with only weak links was nobody's site, and so added to nobody's utility. Without the rule, area is 96.2% live over 400 s
on seed 1 (92.4% over 330 s with it), and 94.7% against 91.4% on seed 2. It was deleted.

## What failed

| attempt | result | commit |
|---|---|---|
| Persistent senders, on a colored lattice or as an independent set | In the model, a lag of 28 to 60 s where random senders had 14 s. Links of 2 km deliver under half of the frames | |
| Senders limited to the disks of a lattice | 23 / 93 s against 15 / 88 s | |
| Priority by the use of the frame | The model's largest gain, 4.5 s against 14 s. In the simulator, none on area, and 8% fewer bytes in the cold start of ring | 98c2e2d8 |
| Repair by crew mates at low power | 300 to 1,400 B, for 68 s in place of 84 s. The wrong guess was that single radios lag. 78% of their crew mates lag too | |
| The same with rising power | It fed itself: 20% to 47% live | 32cdaff5 |
| Batches of aligned blocks, so that stored frames combine | 24 / 58 s against 16 / 85 s: a better tail, which the surplus gives as well | aacefb1c |
| Plain batches for lagging radios alone | They took 40% of the frames, and the tail stayed at 80 s. The lagging groups are many, small and far apart | 79cd2d3a |
| A much wider slack during the backlog | A change of level costs bits, so steps shrink only after 180 s | |

## What stands in the way

- **The cold start is at the mesh's capacity.** A radio receives 1.6 digests a second at any rate of sending, and 1.2 of them from over 500 m. Half of a batch is names.
  Its parity is sized for the neediest site, and the mean receiver uses 30% of it. That leaves about 450 bit/s for a stream of 350 bit/s, so draining takes four minutes.
- Some groups at the edge receive 1.0 digests a second. They fall behind the window, and miss `rebuild`.
- Positions as the context of names would cut them by half or more, but a lagging radio lacks exactly that context.

[docs/results.md](../docs/results.md#large-fires) has the figures on seed 301: area is 96% live over 20 minutes, but 13 radios never complete their map, and the worst is 11% live.
2,000 radios on 40 km are 73% live, from 40%, and do not drain. fires on channel seed 101 is 99.8% live over 900 s with a median radius of 166 m, from 98.3% and 281 m.

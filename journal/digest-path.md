# How reports travel between relays

Bytes are per radio per minute on one-hour reference workloads (seeds 1 to 4), and "steady" leaves out
the first 300 s. Most rows are single runs; runs of one design differ by about 8 B.

## Problem

Uplinks cost 44 B at a 15 s round whatever else happens. That leaves 76 B for carrying 133 steps per
5 s cycle to everyone, within 2 to 3 s, over a dozen hops that each lose 15% in bursts.

## Options

| design | commit | bytes | what went wrong |
|---|---|---|---|
| 24 fixed slots ordered by position, three passes, rootless merging | 56f4cce | 185 | 22 relays. 381 `rebuild` violations. |
| The same with a deputy that sends in a free slot after its relay | 0d03816 | 175 (193 without) | Cold start 47 to 77 s at p50, with 10 to 284 violations. |
| A tree in which relays order their own slots | 9aadd24 | 3,235 | Never converged with scarce slots; 353 relays. |
| A plan derived from claims that travel with the reports | 12d98ff | 250 | Plans disagreed whenever reports were backlogged. |
| One relay writes the plan | d2d14d4 | 241 | Cold start 161 to 189 s at p50. |
| Slots by position again, with seeded first relays | 3cdbe33 | 164, steady 156 | A camp, a canyon, a ring and the built-in incident failed their cold start. |
| Teams on a planned tree, with hashed open slots | 618f3ea | 149, steady 133 | Chosen. |
| The same with cheaper steps ([predictor.md](predictor.md)) | | steady 115 to 121 | |

I first blamed the tree for the three failed plans. The real causes were two others.

- **Control waited behind data.** Claims were part of the chain of steps, so the plan was wrong exactly
  when the relays were busy. They are now a separate list that goes first in every frame.
- **A disagreement was permanent.** Two relays with one slot collided in every cycle, and so never
  learned of each other. Open slots go to the highest hash of radio and slot, so relays that disagree
  collide only sometimes.

## Deputies through carrier sense

With fixed slots, 23% of the steps were missing when a relay's turn came. A retry by the sender is
useless within a 0.2 s burst. A deputy that listens to its relay's frame and then adds the rest needs a
slot of its own and leaves 4.5% per hop (calculated). Carrier sense has no loss process, so the members of a
team can share one slot: the first that has the input sends. That costs no bytes and 1.5 ms per member.

Measured misses per hop are 1.2 to 2% on links with 4 dB or more, and 4.5 to 8.6% below 2 dB. I had expected
0.05%. The rest comes from deputies that serve another relay, or whose shadowing differs. Six deputies
instead of three gained about 4 B on one seed and lost 5 B on another.

Since a spread frame is now usually complete, it needs no list of what it holds or lacks. Those two
lists were an estimated 60 B per relay and cycle.

| tried alone | result |
|---|---|
| Forward everything overheard in the gather sweep | 202 B against 169 B during a mass departure; no more live entries. |
| Deputies 100 m or more from the relay, for independent shadowing | No gain. |
| Send a claim toward the root only on its path, and full lists only to own deputies | Claims per gather frame fell from 1.1 to 0.24, and per open frame from 8 to 4.5. |
| Oldest steps first | Current steps were displaced and became old ones. A sparse section costs up to 17 B for its subset alone. |
| Needs before steps | Half of each frame listed needs that no neighbor could answer. The mesh stayed congested. |

## Flooding as the fallback

[Gossip mode](gossip.md) has since replaced this.


With 30 to 60 relays, or links that change every few seconds, no plan holds. Relays then use open
slots only, and contend with those within two hops. On 12 hard cases (ten seeds of the fault search,
real terrain, everyone driving) the mean live share rose from 0.72 to 0.88. Four claims per frame at
most cut `rebuild` violations in `overlapping.toml` from about 7,000 to about 80; claims had been over
half of the bytes.

Flooding is worse where there is no spatial reuse. Flooding whenever most relays drive gave a live share of 0.91
against 0.999, and a threshold of 24 relays trapped the reference geometry in it. The threshold is 30.

## 2,000 radios: not solved

Uplinks take 46% of the channel. The rest holds the steps of about 14 teams, with almost nothing left for 5.7 KB of
anchors per relay. With the 400-radio rules there were 25 to 30 relays and the live share stayed at 0.5.
Slower joins, no flooding and a smaller contention share reach 0.95 to 0.98 after 10 to 13 minutes,
and then fall back to between 0.8 and 0.9, at 180 to 300 B, since listeners' requests fill the contention slots.
What is missing is a way to get anchors to 2,000 listeners without individual requests, such as an erasure code.

# Merges and long pauses among 2,000 radios

Models made the measurements: single runs of 400 to 540 s on `roster-2000`'s perimeter, seed 1. Each fault lasts for 160 s, which is longer than the
window of six rounds. *Live* is the scored share over the run, and *worst* that of the worst observer. A pair across the fault is scored 120 s after its end.

## The problem

A partition of 70 s heals in 50 s, by the steps in the window. After 160 s, two halves never recovered. The median radio was still 60 s behind four minutes later,
and no promise showed it, since `rebuild` applies only after a boot. A cold start moves as many bits in 60 s. A trace showed why anchors are so much slower than keyframes:

- Parity cannot carry an anchor, so each is repeated until the last of 400 neighbors has it.
- Every radio has overdue requests, so all contend with the highest priority, and half of each frame is requests.
- An anchor skips the old codewords, but batches still cover those. The radios then pass on codewords that nobody needs, oldest first, as fast as they expire.

## The design

| case | mechanism | before | after |
|---|---|---|---|
| Two random halves | A *keyframe round* | 69% live, worst 0.50 | 99.3%, 0.89 |
| East and west | The same | 85%, 0.60 | 99.8%, 0.99 |
| 200 neighboring radios | The same | 98.1%, 0.44 | 99.6%, 0.97 |
| 100 random radios pause | They *rejoin* with the track fetcher | 99.7%, 0.58 (seed 2) | 99.95%, 0.96 |
| A crew of 20 | It rejoins with missing sets | 99.9%, 0.63 | 99.99%, 0.98 |

In a keyframe round, all radios drop the reports before an agreed index, send a keyframe, and continue as in a cold start. The maps are full 75 s after the merge.
The price is that each half's own entries are late too, for a minute: the worst minute is 96% to 99% live. The round costs about 70 B per radio.

A false round would be a cold start for nothing, and any one radio can announce it. One lagging radio did so in the first version. A radio now needs a large part for three rounds,
a sudden onset, decoded reports of 150 subjects whose earlier ones no neighbor had offered in time, and no backlog. Rounds are at least eight rounds apart.

## What failed

| attempt | result | commit |
|---|---|---|
| A lagging radio sends its bitmap to one responder, which answers with priority | Halves 60% live. On `area-2000`, 3,187 `rebuild` violations against 7,600, which is within the noise, at 92% live against 94% | 5d2c1329 |
| Each radio restarts when it detects the merge, with no agreed index | 65%. The radios that restarted later asked for old rounds, which kept those in every batch | 03dcae6a |
| All radios use the track fetcher | 64%, at 2,041 B. A frame at low power still blinds its crew for the slot, and digests fell from 2.6 to 0.2 a second | 2878434b |
| Keyframes, without dropping the other half's steps | 78%. Frames serve the oldest demand first, and that was the steps which only the newer keyframes could settle | 7ecef9e9 |
| The track fetcher for a whole crew or division | Worst 0.12 and 0.37. They have no holder within reach of a low power | 87b6c3a0 |
| Missing sets for 100 scattered radios | 92% to 96% live. A hundred responders each send 42 frames at full power | d5c9b24f |
| Radios that a backlog has left behind rejoin too | `area-2000` 88% live against 93%, and they fell behind again | 941f522a |
| They only send missing sets | 95.9% live over 560 s against 95.3%. 50 radios never completed their map, against 64 | 1d351bc4 |

## What stands in the way

- 100 scattered radios that stay connected to each other in a partition have a worst observer of 0.91, from 0.59. Their fetches cost 630 B for a minute.
- The edge of `area-2000` still falls behind in the cold start. A rescue costs about 40 frames per group, and that mesh has no frames to spare.
- Between 500 and 1,000 radios none of this applies. Two halves of 1,000 radios recover by anchors in 70 s, at 423 B in that minute.

# Large rosters

The first design made 2,000 radios work at all. [The second](#second-design) gave them the error limit,
and most of `rebuild`. Its [results](#results-of-the-second-design) replace those of the first.

## Problem

Among 2,000 radios, 48% of the entries were live from 120 s to 300 s, and `rebuild` had 1,494,801
violations. Per-cycle frame statistics showed a congestion collapse:

- The cold start placed relays too far apart to link, and bridges raised their number to 20 to 29.
  Sweep frames shrank to about 70 bytes, of which needs and claims took up to half.
- A truncated section of steps cost up to 36 bytes for its subset, so the root often sent fewer than
  30 of a cycle's 286 steps.
- Anchors had almost only the three or four open frames of a cycle.
- The first change of the congestion level put about four bits of attributes on every step.

The budget explains why. With a 28 s round, uplinks take 13 s. A step takes 3.3 bits at an error bound
of 28 m and 2.5 bits at 40 m, so a team needs about 280 bytes of slots per 4 s cycle. That is room for
14 teams, and a backbone that survives movement has 16 to 19.

## Design

All of it depends on `is_large_roster`: more than 400 radios, whose uplinks take at least 4 s.

| area | change |
|---|---|
| Schedule | 1,000 radios: 7 cycles of 4 s, a 26 m bound. 2,000: 7 cycles of 5 s, a 40 m bound. Sweeps never widen, and relays more than three hops apart share open slots. |
| Slack | No congestion levels. Radios aboard have one fixed level. |
| Frames | A section can state its range of members. Gather frames fill up with anchors. Sweep frames reserve no room for needs, and a relay with over 64 queued anchors lists none. The rotation of anchors ends with the last newcomer. |
| Backbone | The cold start uses an 8 dB margin. Gaps are bridged at a score of 9 instead of 24. Weak links may be claimed as bypasses. A split does not erase the other component at once. Redundant relays resign early. |
| Teams | A relay that boards retires. Deputies are on foot, and preferably at a 36 dB margin. |
| Requests | Listeners with many needs wait out a backlog. Bulk requests use low power, and only near neighbors answer. A track is overdue at 50 s. |

## Results

`ridgeline simulate` on the reference workload with `--duration-s 3600`, one run each. Seed 3 of 2,000
radios and seed 2 of 1,000 were not used for tuning. No 14-hour run was made.

| radios, seed | violations | `live_share` | worst subject / observer | foot error p95, m | foot radius p50 / p95, m | bytes |
|---|---|---|---|---|---|---|
| 2,000, 1 | **133** `rebuild` | 0.9985 | 0.988 / 0.993 | **48.7** | 145 / **570** | 60.5 |
| 2,000, 3 | 0 | 0.9992 | 0.988 / 0.993 | **49.6** | 145 / **570** | 55.5 |
| 1,000, 1 | 0 | 0.9999 | 0.999 / 0.999 | 33.7 | p95 286 | **75.6** |
| 1,000, 2 | 0 | 0.9999 | 0.998 / 0.999 | 33.5 | 106 / 289 | **76.0** |

The JSON reports of `quick.toml` and `lumen-ridge.toml` over 300 s are identical before and after.

## Options tried

These are single runs on seeds 1 and 2, and each row includes the changes that were kept before it.
Runs with one relay placed differently diverge, so differences below about 0.03 in a cold start and
0.003 over a run are noise. Changes without a row were not measured alone.

### Cold start, as the share of live entries at 180 s

| option | before | after | kept |
|---|---|---|---|
| No room for needs, anchors in gather frames, an open slot for the root, `start_margin_db` 2 | 0.46 | 0.59 | The first two |
| `start_margin_db` 5, and 8 | 0.59 | 0.59, 0.81 | 8 |
| `start_margin_db` 10 instead of 8 | 0.70 | 0.63 | No |
| 4 cycles of 7 s instead of 7 of 4 s | 0.81 | 0.83 | No: elections are slower |
| 5 cycles of 8 s | 0.81 | 0.95 | No: radius |
| Open slots shared beyond 4, 3 and 2 hops | 0.64 | 0.68, 0.70, 0.70 | 3 |
| Error bound 50 m instead of 35 m | 0.70 | 0.82 | 40 m |
| Congestion levels on | 0.70 | 0.84 | No: see below |
| Room for 12 needs in each frame | 0.70 | 0.63 | No |
| `contention_share` 0.07 instead of 0.12 | 0.70 | 0.73 | 0.1 |
| Relays aboard retire, first version | 0.77 | 0.70 | After fixing repeated takeovers |

### Runs of 750 s with a mass departure at 420 s, for seed 1 / seed 2

| cycle x shards, bound | `rebuild` violations | `live_share` | foot error p95, m | foot radius p95, m | bytes after 270 s |
|---|---|---|---|---|---|
| 4 s x 7, 65 m | 345,376 / 56,819 | 0.975 / 0.979 | 78 / 74 | 420 / 385 | 93 / 71 |
| 5 s x 6, 40 m | 747 / 14,299 | 0.993 / 0.989 | 52 / 53 | 465 / 465 | 98 / 82 |
| 5 s x 7, 27 m | 801 / 0 | 0.992 / 0.996 | 44 / 42 | 627 / 592 | 105 / 82 |
| 5 s x 8, 24 m | 0 / 0 | 0.994 / 0.995 | 43 / 42 | 739 / 730 | 75 / 72 |
| **5 s x 7, 40 m** | 0 / 0 | 0.993 / 0.998 | 54 / 51 | 605 / 570 | 64 / 59 |

Weak bypass links alone raised `live_share` from 0.9969 / 0.9977 to 0.9982 / 0.9980. Among 1,000 radios,
`velocity_gain` 0.8, 0.5, 0.25 and 0 gave spread frames of 64, 64, 69 and 68 bytes.

### What failed

- **Congestion control.** Each radio follows the backlog of its own relays, so levels differ and
  oscillate. At four to eight times the slack, steps still took 3.3 bits, because of the attributes.
  Returning to level 0 makes most radios send a long delta in the same round: 8 bits per step. Graded
  levels, a code for repeated attributes and a staggered return did not fix that.
- **Twice the slack while catching up** shortened the median time to a full view by about 10 s, but not
  the worst, and raised the error p95 by 3 to 5 m.
- **Low-power requests for every missing anchor** cost 161 bytes per radio per minute in a cold start,
  because no neighbor had the anchors either.
- **Answering a request with a probability** halved the replies, but lengthened the tail of the cold
  start beyond 300 s.
- **A retiring relay that leaves both sweep slots to its deputies** never sends its status, so no deputy
  takes over. It leaves only the gather slot.
- **For restarts,** canceling overheard anchors of the rotation and a `contention_share` of 0.15 both
  left more radios incomplete: 51 instead of 23, and 59 instead of 37.
- **Three attempts at the tail of the cold start.** On four workloads the kept design has 133, 0, 206
  and 0 violations. Raising the power after failed requests gave 5,252, 0, 428 and 0. Letting distant
  neighbors answer gave 288, 687, 0 and 0. Eight shards with a 23 m bound broke `rebuild` in three of
  four cold starts.

## Gaps of the first design

| gap | cause |
|---|---|
| Two of seven cold starts of 2,000 radios break `rebuild`, with 133 and 206 violations. | The median radio has a full view after 135 to 160 s. On seed 1, the last anchors are missing at a few listeners, whose requests use low power and back off. Each split of the backbone also costs two or three cycles. |
| 100 simultaneous restarts among 2,000 radios break `rebuild`: the median is 125 s, and 36 radios were incomplete after 165 s. | Each needs 7 KB of anchors in the 90 s after its first fix. The contention slots hold 780 bytes per cycle, which neighboring crews share. |
| Among 2,000 radios the foot radius p95 is 570 m instead of 400 m, and the error p95 49 m instead of 40 m. | The radius needs a 28 s round, and the error a bound of about 26 m. The sweeps of 17 teams do not fit then. Reusing sweep slots at a distance would add an estimated 30%, and was not tried. |
| Radios aboard have an error p95 of about 1.6 km and a radius p95 of 3.4 km among 2,000 radios. | Their fixed slack level. The contract only asks to report these. |
| 1,000 radios spend 76 bytes. | Half as many radios share the same 17 relays. |

Rosters above 2,000 radios, rosters from 401 to 699 and other geometries were not measured.

## Second design

### Channel budget

The foot radius p95 of 400 m needs an age of at most 31 s, so a round of 28 s. In its 4 s cycle the
uplinks took 1,873 ms and contention 213 ms. A team needs 100 to 114 ms for both sweep frames, so 17.5
teams filled the remaining 1,914 ms, and left nothing for repairs or for a cold start. That needs 6.5 KB
of anchors from each relay. A third of a gather frame is the code of its subset of the shard.

The changes below made a 28 s round run in the steady state, but not within `rebuild` or 70 bytes. The
round therefore stays at 35 s, and the gained time pays for an error bound of 26 m instead of 40 m.

| area | change |
|---|---|
| Sweeps | Distant teams share a *stage*. The plan takes the greatest distance that fits the sweeps into 70% of the team capacity, and at least five hops. In a cold start it is 62% and four hops. |
| Uplinks | A slot holds 6 bytes instead of 9. Frames are centered and may have 12, so two overlap only if together they exceed 12. The order of the slots changes with the cycle. |
| Catch-up | Uplinks state a *gap level*. A radio copies from one near neighbor with a much lower level, its *peer*, at low power. `contention_share` is 0.24 instead of 0.1. |
| Requests | A listener asks all neighbors after 85 s instead of 50 s, backs off longer, and waits out a backlog from 13 needs. |
| Election | While a radio catches up, a split counts at once, and a relay does not resign during a backlog. |
| Storage | A record states its error bound, and a confirmation under a wider one keeps its slack. |

### Results of the second design

`generate.py DIR --radios 2000 --duration-s 3600 --seed SEED`, then `ridgeline simulate`, at commit
391f11f. None of these seeds was used for tuning. The last column is a second run, in which 100 radios
restart with empty storage from 900 s to 910 s.

| seed | bytes | `rebuild` | `live_share` | worst subject / observer | foot error p95, m | foot radius p50 / p95, m | `rebuild` by the restarts |
|---|---|---|---|---|---|---|---|
| 31 | 63.3 | 0 | 0.9954 | 0.971 / 0.984 | 38.6 | 131 / **556** | 0 |
| 32 | 63.3 | 0 | 0.9952 | 0.973 / 0.988 | 38.1 | 131 / **556** | **496** |
| 33 | **70.8** | 0 | 0.9947 | 0.966 / 0.988 | 38.6 | 131 / **556** | **14** |
| 34 | **72.3** | **325** | 0.9918 | 0.959 / 0.968 | 39.96 | 131 / **576** | 0 |
| 35 | 60.6 | 0 | 0.9966 | 0.970 / 0.990 | 38.1 | 131 / **556** | **470** |
| 36, four hours, at 41eee64 | 61.5 | 0 | 0.9935 | 0.982 / 0.984 | 38.3 | 131 / **560** | not run |

No other promise was violated. No 14-hour run was made. One run each of other cases, with the first
design in parentheses:

| case | bytes | `rebuild` | `live_share` | foot error p95, m |
|---|---|---|---|---|
| `ring.toml` with 2,000 radios, 1,200 s | 92.0 (77.1) | 0 (0) | **0.987** (0.997) | **40.5** (49.4) |
| `lumen-ridge.toml` with 1,000 radios, 1,200 s | 74.8 | 0 | 0.9998 | 32.1 |
| 2,500 radios, seed 37, 900 s | 160.7 (107.1) | 754,278 (1,887,283) | 0.911 (0.974) | infinite (62.1) |
| The same with `error_bound_m=40` | 106.7 | 327,862 | 0.977 | 61.0 |
| 3,000 radios, 900 s | 113.1 | 144 million | 0.835 | infinite |
| 4,000 radios, 600 s | 102.7 | 1.8 billion | 0.463 | infinite |
| 5,000 radios, 600 s | 84.4 | 3.9 billion | 0.344 | infinite |

The reports of `lumen-ridge.toml` and `restart-empty.toml` with 400 radios over 700 s are identical
before and after the second design's first commit.

### Each part alone

Seeds 1, 3, 4 and 7, which were used for tuning, for 462 s with 100 restarts from 330 s to 340 s. The run
ends 2 s after their deadline. Runs diverge, so only large differences count.

| variant | `rebuild` violations | `live_share` | bytes |
|---|---|---|---|
| First design | 40,254 / 36,512 / 28,847 / 76,754 | 0.997 / 0.989 / 0.994 / 0.992 | 134 to 145 |
| **Second design** | 0 / 677 / 639 / 0 | 0.997 / 0.988 / 0.983 / 0.988 | 152 to 177 |
| Without peers | 1,813 / 5,346 / 5,062 / 4,633 | 0.996 / 0.991 / 0.988 / 0.991 | 179 to 203 |
| Without shared stages | 1,899 / 19,185 / 49,365 / 319,561 | 0.978 / 0.967 / 0.954 / 0.955 | 168 to 202 |
| Without overhang: 9-byte slots and frames | 0 / 111 / 3,712 / 327 | 0.985 / 0.993 / 0.989 / 0.991 | 158 to 180 |
| 9-byte slots, 12-byte frames | 42 / 1,600 / 4,842 / 1,566 | 0.990 / 0.992 / 0.980 / 0.989 | 150 to 221 |
| 30 s round (`shard_count=6`) | 3,443 / 16,617 / 2,643 / 303,662 | 0.988 / 0.955 / 0.964 / 0.932 | 187 to 245 |
| 28 s round (`cycle_s=4`, `error_bound_m=30`) | 14,376 / 57,256 / 54,699 / 146,407 | 0.974 / 0.957 / 0.954 / 0.948 | 192 to 253 |

The overhang's gain is within the noise here. Over eight seeds it had 2,559 violations against 38,365,
but 28,543 of those are one run. It stays because an anchor with drift far from the origin does not
fit into 9 bytes. Such subjects were missing from all maps for minutes. Its cost is that first anchors
collide, so a cold start elects a few duplicate relays.

The following were measured on the way, each on the state of that moment.

| option | before | after | kept |
|---|---|---|---|
| Shared stages, 28 s round; `live_share` of five 400 s cold starts | 0.73 to 0.90 | 0.91 to 0.98 | Yes |
| Stages shared beyond 5 hops instead of 3; steady bytes of four seeds, both election rules below on, then off | 58 to 97 | 53 to 57 | Beyond 4, as a compromise with restarts |
| A split counts at once; mean `live_share` of eight 280 s cold starts | 0.935 | 0.950 | While catching up. Always on, the two election rules added about 0.6 relays |
| No resignation during a backlog; the same | 0.935 | 0.951 | While catching up |
| Lower gap score and join backoff; the same | 0.935 | 0.937 | No |
| `start_margin_db` 11; the same | 0.935 | 0.931 | No |
| Six reserved open slots instead of two; the same | 0.935 | 0.938 | No |
| Peer links with 27 dB of margin instead of 15, and less randomness in the choice; entries missing 15 s before the deadline | 2,705 / 524 / 1,759 | 428 / 201 / 231 | Yes; 36 dB was worse |
| `contention_share` 0.29 instead of 0.24; mean `live_share` of six runs | 0.991 | 0.982 | No |
| Listeners ask after 110 s instead of 75 s, with less sharing; bytes of one 45-minute run | 71.1 | 66.0 | 85 s: later requests left more entries missing after restarts |

The longer backoff and the lower limit of needs during a backlog were measured only together: they save
about 20 bytes per radio per minute over a 305 s cold start. Peer requests that ignore the carrier after
a cycle without an idle slot showed no gain beyond the noise on four seeds. In one run a radio showed a
peer's stale track as a last known position, which violated `ordering`. It now withholds a track while
later steps of its subject are logged. That case has no test of its own.

### What failed

None of this code was kept.

- **A 28 s round.** Two 40-minute runs had a radius p95 of 386 and 358 m, but 121 and 115 bytes, an
  error p95 of 44 m, and over 22,000 `rebuild` violations each. With the maps copied in by the test
  driver, the steady state met both accuracy limits at 66 to 81 bytes. The cold start is the obstacle,
  and then the bytes.
- **Open frames beside the sweeps,** from relays more than three hops from a stage's senders. They raised
  the open frames from about 5 to 25 per cycle, but their interference broke sweep links. The mean `live_share` of five cold starts
  fell from 0.77 to 0.67.
- **A maximal independent set of relays per open slot.** It gave 40% more open frames, and a
  `live_share` of 0.987 to 0.998 instead of 0.998 to 0.9996.
- **Four times the slack for the first rounds.** With the level in the first anchor, `live_share` from
  120 s to 200 s rose from 0.92 to 0.96 at a 28 s round. Returning to the usual bound then overflowed the
  sweeps for 100 s, whether it was spread evenly or geometrically. At 35 s it gained nothing.
- **Peers instead of all low-power requests.** Wrong guess: that relays get their anchors from each
  other. A relay misses 15% of its upstream frames and gets most of that from its own crew, and several
  responders serve it better than one. `live_share` fell from 0.95 to 0.77, or to 0.90 with a peer
  request by each relay in each cycle.
- **Peer requests without a gap level.** Most asked for reports that no neighbor had, at up to 275 bytes
  per radio per minute.
- **Peer requests without carrier sense.** Wrong guess: that capture separates pairs within a crew. Half
  of the simultaneous requests were lost, and two thirds in vehicles.
- **Counting any reply as success in a cold start.** Gap levels are up to a round old, so during a split
  all radios asked in each cycle: over 500 bytes.
- **Gather slots that grow toward the root, forwarding a grandchild's gather frame, a strong link from
  4 dB, and a bypass of at most three hops for a resignation.** None showed a gain in four or five
  cold starts. The first was not measured alone.

### Remaining gaps

| gap | cause |
|---|---|
| The foot radius p95 is about 556 m instead of 400 m. | The 35 s round. |
| 100 restarts still break `rebuild` in three of five runs, with up to 500 violations. | A few radios whose nearest neighbor is far lose most replies to other pairs. Others lack a subject that is stale everywhere. |
| One of six cold starts breaks `rebuild`. | Under load the teams disagree on the plan for five cycles or more, and a tree link that fails under interference is not noticed while open frames arrive. |
| `live_share` fell from 0.998 to 0.995, and bytes rose from 55 to about 66. | The tighter bound, about twice as many lost sweep frames, and later requests. |
| The design ends between 2,000 and 2,500 radios. | The defaults above 2,000 radios were not tuned, and keep the 26 m bound. |

One lost gather frame delays a whole subtree, and its repair costs every team a second subset code.
Reliable gathering is the next step toward a 28 s round: a tree that prefers short links, or a second
path for each subtree. Neither was tried.

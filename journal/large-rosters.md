# Large rosters

The first design made 2,000 radios work at all. [The second](#second-design) gave them the error limit,
and most of `rebuild`. [The third](#third-design) gave them the radius limit, with a 28 s round. Its
[results](#results-of-the-third-design) replace the earlier ones.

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
later steps of its subject are logged. That case got its [test](bugs/fixes-without-regression-tests.md) later.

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

## Third design

### Method

A probe with access to the nodes' state logged, per cycle, each relay's plan, each tree edge's margin and
outcome, and each frame's content. At the `rebuild` deadline it listed every late pair, and how many near
and distant radios held that subject. Seeds 1 to 8 were used for tuning. A *first full view* below is the
time at which a radio has shown every subject as live once, as the median / maximum over the radios.

The first measurement contradicted the second design's conclusion. In a calm stretch a 28 s round already
had a radius p95 of 346 m at 58 bytes, and only 1% to 2% of the strong tree edges lost a gather frame.
Gathering was reliable enough. The cost came from backbone changes and from the repairs after them.

### Root causes

| observation | cause | change |
|---|---|---|
| The tree used a 4.5 km link at 0 dB for over five cycles. | A relay resigned because the ring bypassed it the long way around. The next lost link left only chance links. | A resignation needs a bypass within two hops. Relays claim such bypasses, and drop marginal links. A strong path of over six hops counts as a gap. |
| A cold start had 21 to 24 relays, and plans disagreed for 80 s. | Relays only kept a least distance, so most links were weak and needed a bridge. | The backbone grows from a few seeds, by one relay at 8 to 12 dB per cycle and direction. |
| Bridges joined 100 m from a relay, over a 1 dB link. | The first of hundreds of candidates won. | The delay grows as the margin across the gap falls. |
| A relay forwarded 18 anchors per cycle. | Steps fill the sweeps, and two open slots remained. | Relays with a backlog use *extra slots* in the last contention slots. Duplicates resign. |
| One request drew 8 to 40 replies. | A hundred neighbors hold the answer, and each misses some replies. | About four neighbors, drawn at random, answer. |
| Radios lacked one subject at 300 s that all neighbors held. | An anchor that arrived stale ended the catch-up, and then the 85 s rule applied. | A subject is *missing* until it has been live. Gap levels count those, so they only fall. |
| After 100 restarts the backbone fell apart. | Restarted radios lack the claims, saw splits, and volunteered as roots of their own. | They volunteer only for coverage, and trust their graph only after its hash has matched. |
| A step was missing in half of the mesh for 70 s. | The rotation of anchors filled every frame, and needs only got spare room. | No rotation in a large roster, and room for 16 needs. |
| Restarted radios in a crowd lacked hundreds of anchors. | Twelve radios within 500 m need 38 s of airtime, and the contention slots give 11 s. One peer's airtime budget also ends after 1.5 s. | A peer continues in the sweep slots of distant teams, and peers change. |
| A dead team stayed in the tree for over 20 cycles. | Its claim was withdrawn after 14 + 14 cycles. | 3 + 3 cycles. |
| After 600 restarts, relays retired and their number rose to 29. | The silence before a restart counted as lost uplinks, so relays were lossy. | It does not count. |
| With a transmit lead, only 85% to 91% of the steps reached the root. | A full frame ended after the next stage had built its own. | Such frames end early. |
| In a camp of 1,350 radios, up to 30% of the uplinks reached no relay. | Overlapping uplinks are equally strong at a relay outside. | A crowd keeps a relay inside. This is only a partial fix: 15% were still lost at times. |

Stages are now shared from three hops, and from seven next to a weak link, until the sweeps fit. The error
bound is 28 m: at 29 m, 3.7% to 4.6% of the entries had an error above 40 m, and the limit is 5%.

### Results of the third design

`generate.py DIR --radios 2000 --duration-s 3600 --seed SEED`, then `ridgeline simulate`, at commit
40d973a. None of these seeds was used for tuning. The last two columns are further runs of 1,040 s, in which
100 radios crash at 900 s and boot with empty storage at 910 s.

| seed | bytes | bytes after 5 minutes | violations | `live_share` | worst subject / observer | foot error p95, m | foot radius p50 / p95, m | `rebuild` with restarts | the same, lead 5 ms |
|---|---|---|---|---|---|---|---|---|---|
| 41 | **72.8** | 62.7 | 0 | 0.9939 | 0.968 / **0.931** | 37.6 | 113 / 320 | 0 | **42** |
| 42 | **71.0** | 64.2 | 0 | 0.9974 | 0.966 / 0.980 | 36.9 | 113 / 313 | 0 | 0 |
| 43 | 66.4 | 60.0 | 0 | 0.9991 | 0.983 / 0.986 | 35.9 | 113 / 313 | 0 | 0 |
| 44 | 65.2 | 58.1 | 0 | 0.9991 | 0.985 / 0.994 | 36.3 | 113 / 313 | 0 | **574** |
| 45 | 68.5 | 61.3 | 0 | 0.9977 | 0.979 / 0.973 | 36.0 | 113 / 313 | **1,068** | **176** |

Ten more runs at a lead of 5 ms used the same tracks, seeds 411, 412, 421 and so on to 452, and 100 crashes
at 330 s. Nine had no violation. Seed 442 had **23,826** of `rebuild`, from the cold start's deadline on. It
was not traced.

No 14-hour run was made. One run each of other cases:

| case | bytes | violations | `live_share` | foot radius p95, m |
|---|---|---|---|---|
| 1,000 radios, one hour, seeds 46 and 47 | 65.0, 66.2 | 0 | 0.9998, 0.9997 | 281 |
| The same with the 100 restarts; seed 47 at a lead of 5 ms | 92.1, 87.2 | 0 | 0.9998, 0.9997 | 281 |
| 600, 1,200 and all of 2,000 radios restart; tuning seeds, 600 s | 256, 268, 210 | 0 | 0.967, 0.950, 0.980 | 769, infinite, 348 |
| `camp.toml`, `convoys.toml`, `ring.toml` with 2,000 radios, seed 48, 900 s | 82.0, 72.7, 100.2 | 0 | 0.994, 0.996, **0.989** | 301, 299, 348 |
| Overlapping faults among 1,000 radios, seed 7304, departure at 450 s | 269 | **320 `rebuild`, 23 `ordering`** | 0.9995 | 281 |

The second design had 104 and 3.7 million `rebuild` violations with 600 and 1,200 restarts. With the
overlapping faults it had 3,049 of `rebuild`, none of `ordering` and 14,348 vanished entries, against 9,345.
Commit 40d973a also has new general rules for last known positions, so that row does not isolate this design.

### Each part alone

Cold starts of seeds 1, 2 and 3 for 330 s, on the state before the changes for mass restarts.

| variant | first full view, s | bytes after 200 s |
|---|---|---|
| **All parts** | 162 / 200, 168 / 220, 170 / 216 | 69, 62, 65 |
| Without extra slots | 188 / 228, 232 / 276, 196 / 244 | 73, 147, 86 |
| Without growth | 196 / 250, 204 / **312**, 176 / 216 | 98, 136, 72 |
| Without local bypasses | 176 / 234, 196 / 272, 178 / 224 | 89, 131, 68 |
| All neighbors answer | 164 / 196, 186 / 240, 184 / 232 | 66, 102, 83 |
| Duplicates stay | 170 / 212, 190 / 240, 176 / 224 | 63, 81, 62 |
| Any bridge | 164 / 212, 172 / 224, 172 / 220 | 66, 67, 62 |

The last two rows are within the noise. The following were measured on the way.

| option | before | after |
|---|---|---|
| Distant slots and changing peers; 100 restarts, four seeds, the slowest first full view | Over 120 s in all | 99, 127, 107, 83 s |
| Frames that end early, together with extra slots; the slowest first full view of four cold starts at a lead of 5 ms | 312 to over 330 s | 244 to 252 s |
| Four more hops next to a weak link instead of one; the same | 260 to 284 s | 232 to 280 s |

### What failed

None of this code was kept.

- **Open slots instead of sweeps in a cold start.** Wrong guess: that their better spatial reuse wins. Steps
  arrive in fragments and cost 6.3 bits each, so the backlog sustained itself, with 74% to 97% of the
  entries live after 200 s. Using them only while many relays join gained 20 s early on, and lost more each
  time it started again.
- **More power or up to three requests per cycle for slow peer exchanges.** No gain: the crowd's
  contention slots were full.
- **The rotation of anchors during a mass start only.** One of two camps finished 68 s sooner, and the other
  not at all.
- **Up to three peers per cycle for the last missing subjects.** On the four failing restart runs, `rebuild`
  went from 1,068, 42, 574 and 176 to 403, 0, 8,429 and 962.

### Remaining gaps

| gap | cause |
|---|---|
| 100 restarts break `rebuild` in one of five runs, and in three of five at a lead of 5 ms. | Mostly the restarted radios' own new anchors. The last is sent 58 s after the boot. A relay that misses one notices it a round later, so after a backbone change only half of a crew holds it at the deadline. Sending the second report as an anchor too is the next step, and was not measured. |
| One of 15 cold starts at a lead of 5 ms breaks `rebuild`. | Not traced. |
| Overlapping faults among 1,000 radios break `rebuild` and `ordering`, and delay last known positions. | Half of the radios restart within a minute, at 40% loss, and the peer exchanges fill the contention slots. One peer's stale track counts as evidence for a last known position. |
| Three of five cold starts of a camp with 2,000 radios left a few radios incomplete at 300 s. | The lost uplinks above, and 1,350 radios share one set of contention slots. The second design passed the one seed that it ran. |
| After 600 restarts, one of three backbones stayed in two parts for 100 s. | The two plans jam the weak link between them, so claims rarely cross it. |
| `dispersed.toml` with 2,000 radios has 69% of the entries live, as in the second design. | Not examined. |

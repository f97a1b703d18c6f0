# Maps were incomplete or stale although the radios were connected

**Found by** the condition suite (K20, K24) and by models as testers (core 5 and 6).

| case | cause | fix | test |
|---|---|---|---|
| Ridges, a chain | The only link across a cut owned too few gossip slots | Slot reuse for stated needs | `ColdStartTest` |
| 10 kbit/s | Gossip was off | It needs room for 12 teams, not 20 | `ColdStartTest` |
| 100 restarts among 2,000 | Steps filled the sweeps; peers locked on each other's frames | A 35 s round; aligned exchanges | `LargeRosterTest` |
| A crew of a large roster missed a cycle | It reached full power after up to two minutes of backoff | No long backoff for lasting gaps | `LargeRosterTest` |
| 12 radios of 700 | Rationing followed the roster size | It follows the subjects heard | `MostlyAbsentRosterTest` |
| 1,200 bit/s | The round was 86 s | One shard | `LowBitRateTest` |

Of 80 cold starts over ridges, on the chain and at 10 kbit/s, 3 still fail. Among 2,000 radios, on seeds 1 to 10, which were used for tuning:

| variant | `rebuild` violations | seeds |
|---|---|---|
| Before | 319,468 | 7 |
| 35 s round | 3,479 | 5 |
| Aligned exchanges, 28 s round | 120,075 | 7 |
| Both, with `contention_share` 0.28 | 0 | 0 |

Alignment alone was worse than none: two radios in one vehicle jammed each other in every slot. It needed random request slots, more power after a
failure, and replies that outlast their cycle.

**Cost.** Among 2,000 radios the foot radius is 133 / 562 m (p50 / p95), over the contract's 400 m.

**Regressions on the way.** The new rounds made earlier state unreadable, so a drift keeps its former period
(`DefaultsKeepTheMeaningOfStoredTracks`). Slot reuse took fault search scenario 310117 from 3 to 23 failing seeds of 30, so small rosters do not use it.

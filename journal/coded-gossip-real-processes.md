# Coded gossip on real processes

The tester is a model that wrote none of the code under test. It ran unchanged `ridgeline radio`, `medium` and `cluster` processes on loopback,
on one 32-core machine that builds and simulations kept fully busy. The code changed meanwhile, so each figure names its commit.
Each real run was made once. The scripts were temporary; the tests that remain are named below.

## 400 radios at a range of 1,500 m

Both runs use the generator of `scenarios/suite/range-1500.toml` and a transmit lead of 5 ms. They are short, so the start dominates their bytes.

- **Faults** (53fbe99, seed 1, 360 s): 10 random crashes at 150 s, the 5 busiest radios with empty storage at 170 s, 5 pauses at 180 s, an emergency at 200 s, and the mass departure at 240 s.
- **Restart of all** (6dd3e06, seed 7108, 265 s): two emergencies at 65 s, 5 radios off for good at 75 s, and all radios killed from 95 to 100 s, 40 of them with empty storage.

| figure | faults: processes | simulator | restart of all: processes | simulator |
|---|---|---|---|---|
| Violations, vanished entries, wrong flags | 0 | 0 | 0 | 0 |
| Bytes per radio per minute | 408 | 383 | 675 | 643 |
| Live share | 1.00000 | 1.00000 | 0.99999 | 1.00000 |
| Foot radius p50 / p95 (m) | 75.3 / 124 | 70.0 / 115 | 74.2 / 123 | 74.0 / 122 |
| Aboard radius p95 (m) | 711 | 657 | 706 | 700 |
| Full view after a restart, p50 / worst (s) | 22 / 24 | 22 / 25 | 62 / 97 | 45 / 64 |
| Flag on connected maps, p50 / worst (s) | 3 / 5 | 2 / 2 | 2 / 4 | 1 / 3 |
| Missed deadlines | 15 of 21,339 frames | | 2 of 17,715 | |
| Load average of the machine | 40 to 388 | | 57 to 216 | |
| Peak resident memory of a radio | 16.04 MiB | | 16.3 MiB | |

The processes spend 5 to 7% more bytes than the simulator. Both runs miss the byte limit, and the first misses the median radius of 75 m.
In each run one radio also served its map to headless Chromium, which showed all running radios as live, and the emergencies.
Memory is just over the target of 16 MiB. An idle radio of 400 has 15.7 MiB with either protocol, against 14.4 MiB at e62bc52; shared program pages make the difference.

## Small rosters

| run | commit | result |
|---|---|---|
| 45 radios in a chain, 660 s, 25 faults of processes, storage, links and the medium, and 103 emergency requests | e62bc52, default protocol | Live 0.9996, foot radius p95 344 m, 817 B |
| The same plan | 53fbe99 | Live 0.9855, 411 m |
| The same plan | b7edbbc | Live 1.0000, 134 m, 416 B |
| 30 radios under 30 such faults; 60 radios on three hosts under the fault sequences of the known issues | 5f69313 | Live 1.0000. Flags and positions were lost only as the known issues state |
| 20 meshes of 2 to 6 radios on mock gpsd, in rosters of up to 2,000, 440 s each: SIGKILL with kept, empty and old state, SIGSTOP, outages, sample intervals of 2 to 7 s, own and shared time errors of 1 to 600 s, three kinds | 5f69313, 2ad3cfe | No wrong radius, age, fix or order. One raise was lost when both radios of a pair got old storage |
| 43 reproductions of earlier bugs | 5f69313 | 39 pass, 3 show known issues, and 1 assumes an acknowledgment that is no longer given |
| 8 pairs of differing settings | 5f69313 | Alarms on both sides within 29 s of the start, raises across within 5 s, alarms ended within 37 s of the fix |
| 8 meshes with radios without a fix | 6dd3e06, 141e4a9 | No violation |
| 24 radios under all new channel keys and faults, on one and two hosts; 30 radios on `sx1262-lora` | 5f69313, 2ad3cfe | No violation; bytes within 3% of the simulator's |
| State of e62bc52 with a dead radio's flag and position, under its own protocol | 5f69313 | Both survive, with `ridgeline` and `slotted` |

The recorded responses were checked by a program that predates several documented changes. Its findings for exports, most of those for TAK output, and those for the own flag after a storage loss
also appear with e62bc52. The others are new fields, a battery share of NaN without a medium, the earlier release of last known positions, lagged samples from just before a boot, and a TAK alert whose sender lost its state. Three TAK connections seemed to start without a ping; in the one examined, the recorder had probably mixed the events of two connections.

## Finds

| find | evidence | state |
|---|---|---|
| After two devices have shared a number, maps stay live at a wrong position | 3 of 6 maps, 0.4 to 7.2 km off with a radius of 87 m, 220 s after the spare device was switched off. The default protocol does the same | Fixed for connected devices under `coded` by 374174b: 90 of 90 cases in the test harness recover |
| The same, if the devices' groups merge within a minute after one stops | 11 of 24 cases never recover, because the recent steps are equal | Open; `duplicate_number_test.cpp` |
| A radio whose number is in quarantine is stale on all other maps | 257 s, while `/health` answered 200 and no log named a cause | Open |
| A restarted radio's map stays empty at a `budget.airtime` of 0.003 | 8 of 9 seeds with 30 radios over 6 km; 64 s at 2ad3cfe. With an `hourly_airtime` of 0.001, the live share fell from 0.99 to between 0.61 and 0.82 | Open; `late_recovery_test.cpp` |
| Radios without a fix delay a shared time correction | All maps are stale for 30 to 45 s with one such radio, and about a minute with two; a few seconds with none. Their frames probably keep the old time in use | Open; `late_recovery_test.cpp` |
| `coded` refuses the state of the other protocols | Exit status 2. A new directory drops the flags and positions of radios that are off | Open; stated in the changelog |
| Few running radios wait too long for repairs | 2 of a roster of 400, 100 m apart: live 0.965 to 0.993, radius p95 about 1,000 m. At b691035: 1.0000 and 125 m | Fixed by a1683dc. A chain of 11 in that roster still has 0.994 to 0.998 and 450 m |
| A radio at the fringe starves in a cold start | Fuzz seed 10007129 without faults: 74 to 129 s on seven channel seeds; 32 to 65 s at a15c97d | Fixed |
| A restart of all 400 radios took up to 122 s after the first fix | Simulated, seed 7108, at a15c97d; 67 s at b691035 | Not seen since |

The last three finds and the one on `budget.airtime` are from the simulator. A keyframe every 40 rounds would bound the first two to 10 minutes, but costs 9.6 B per radio per minute
on 1,500 s of the reference condition (129.1 to 138.7; 147.2 for every 20 rounds). The tester's first guess, 0.4 B, had left out the forwarding.

A medium refuses a second process with one number, so the spare device was attached through a proxy that gave it a transceiver of its own.

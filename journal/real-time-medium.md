# The real-time medium and its clocks

## Problem

The core needs slot timing to about 0.1 ms. With 400 radio processes on 4 cores, 60% of the radios'
timers fired more than 1 ms late and 6% more than 10 ms late, mostly because all radios start their
sync at the same instant. Times taken from the arrival of datagrams were therefore never an option.

## Choice: logical time

A radio stamps a frame with its intended start on `CLOCK_BOOTTIME` and submits it early. The medium
maps that to scenario time and decides events in the order of their stamps. It reads its clock, drains
its sockets, and only then decides up to that reading. A stall of the medium thus delays deliveries
but loses no frame. A frame is late only if something after its start has already been decided.

I first planned a fixed delay between a frame's end and its delivery, to give late frames more time.
It adds to every relay hop and the lead already covers it: none of the eight 300 s runs with 400 radios
on one 4-core host missed a deadline, at leads of 2, 5, 10 and 20 ms. The core submits at twice the
lead. Between four hosts, 87% of the frames took 1 to 4 ms. The default is 5 ms, because
a run over four hosts missed no deadline with it.

## Carrier sense

A relay's deputies transmit only on an idle channel, so a constant "idle" would make each of them
collide with its relay. About 20 radios a second ask, among 400.

| option | result |
|---|---|
| Tell every radio each carrier interval ahead of time | Not built. It doubles the datagrams of the medium's one thread, which already limits 2,000 radios. A stalled medium would read as an idle channel. |
| The same, without short frames, or only to recent askers | Not built. The first changes the physics. Both keep the wrong default, and must guess the faults and positions at the frame's start. |
| Intervals in shared memory | Not built. No round trip, but a second transport, with the same guess. |
| Ask the medium and wait (chosen) | Two datagrams per question, the simulator's own power sum, and silence means busy. |

The wait is one transmit lead, the longest after which a frame still meets its deadline. A late timer
asks about the whole interval since it was due. Asking about the due time alone is not safe: one late
call can also carry out later actions, and the relay's frame may start between the two.

With 400 radios and an early version of the core with deputies, at a lead of 5 ms:

| hosts | queries | replies within 1 ms | idle, but counted as busy | CPU per radio, mean |
|---|---|---|---|---|
| three virtual machines of 2 cores, 200 s | 2,799 | 96.5% | 2 | 0.11% |
| 4 cores of a machine at a load of 25 to 60 on 32 cores, 240 s | 4,503 | 84.0% | 36 | 0.12% |

## Listen-before-talk

Asking the medium made the core sense the carrier two leads before each frame, so a turn grew from 1.5
to 11.5 ms: 2 deputies instead of 6, and 9 long contention slots instead of 39. Both real runs with host
failures violated `rebuild`, and so did 12 of 12 simulations at a lead of 5 ms.

| option | result |
|---|---|
| A smaller lead | At 2 ms, 2,000 simulated radios still violated `rebuild`. Between hosts, most frames need 1 to 4 ms. |
| The sender's medium decides, then forwards the frame | Not built. The next turn is decided 1.5 ms later, before a datagram arrives. |
| Every medium decides for itself | Not built. A medium that lacks a late frame would deliver one that its sender has dropped and refunded. |
| Every medium predicts, and the sender's confirms (chosen) | Delivery waits for the confirmation, which has the frame's airtime to arrive. |
| Undo the bookkeeping of a dropped frame | Not built. Frames received meanwhile change the same queues. |
| Keep the encoded body and decode it at the result (chosen) | About 350 bytes of RAM, and one code path for the bookkeeping. |

At a lead of 0 the core still asks before it builds, and three reports were byte-identical. A host
without the capability keeps the long turns. The simulator builds every contender's frame at a lead of
5 ms, which doubled its time under faults.

The rest is the *blind interval*: a frame is built 11 ms before its start, without the frames that end
in between. The runs below used the core of commit f51f55c. "Outages" are the simulated host failures of
`docs/cluster.md` (16 seeds), "overlapping" is `write_fault_scenario.py --departure-s 400` (8 seeds),
"reference" is 30 minutes (8 seeds), and "2,000" is 420 s (8 seeds). Each cell has the runs with a
violation, and the mean bytes per radio per minute.

| variant | outages | overlapping | reference | 2,000, with live share |
|---|---|---|---|---|
| Lead 0 | 0; 407 | 0; 353 | 0; 134.5 | 0; 108.6; 99.31% |
| Lead 1 ms | 1; 413 | 0; 359 | | 1; 112.0; 99.31% |
| Lead 3 ms | 2; 420 | | | |
| Lead 5 ms, no gap | 1; 420 | 1; 375 | 0; 138.8 | 6; 130.1; 98.20% |
| Every sweep slot ends with a gap of 10 ms | 8; 439 | | | |
| The same with 7 ms | 3; 426 | | | |
| Every sweep slot is 7 ms longer, without a gap | 3; 427 | | | |
| A gap of 7 ms wherever a parent and its child are adjacent | 3; 432 | 0; 363 | 0; 135.6 | 7; 115.7; 98.48% |
| The same with 14 ms | 1; 425 | 2; 369 | 0; 135.1 | 7; 118.7; 98.36% |
| A gap of 7 ms on both sides of the root's slot | 2; 415 | 1; 376 | 0; 138.2 | 7; 125.3; 98.40% |
| The same with 14 ms (chosen) | 2; 421 | 0; 364 | 0; 136.2 | 8; 119.4; 98.58% |

I had expected a gap in every slot to win. It costs a quarter of the teams' capacity exactly when the
sweeps are full. In a breadth-first order few slots depend on the one before, except around the root,
and that needs no knowledge of the plan. The counts of failed runs are too small to rank the variants;
I chose by bytes and live share.

In a long contention slot the channel must be idle from the moment that the frame is built, since a frame
in between may already carry the same reply. With the 7 ms gaps between parents and children:

| idle interval | outages | overlapping | 2,000 |
|---|---|---|---|
| The whole blind interval (chosen) | 3; 432 | 0; 363 | 7; 115.7; 98.48% |
| Its last 5 ms | 3; 429 | 0; 367 | 5; 121.4; 98.37% |
| The whole at full power, and an instant at low power | 2; 435 | 0; 370 | 7; 127.1; 98.39% |
| An instant | 3; 435 | 1; 369 | 6; 123.5; 98.46% |

No variant brought 2,000 radios back to a lead of 0. With only the relay slots, or only the contention
slots, built 10 ms early, their live share was 98.8% and 98.9% on four seeds, so both matter. Not
tried: building a sweep frame as soon as its input arrives, up to one lead before the slot.

### Forwarding conditional frames

I first forwarded every conditional frame that had no carrier yet. Four hosts with 400 radios did not
mind. On eight hosts with 2,000 radios, most of those frames were losers of a contention slot, and the
media fell behind in bursts. One run each; the later rows also have a newer core:

| change | run | frames from other hosts, per frame on air and peer | missed their deadline | deliveries over 8 ms late |
|---|---|---|---|---|
| Forward all | 420 s | 2.6 | 10.9% | 16.0% |
| Forward only those that no known frame is expected to block | 150 s | 1.2 | 5.2% | 14.9% |
| The same, with the medium at nice -12 | 150 s | 1.2 | 3.4% | 4.6% |

A frame that is sent against the expectation goes out at its decision, 1 ms before its start. Dropping it
would be simpler, but one host would then differ from the simulator. I had rejected a higher priority
earlier (below) because it does not remove the tail. It still does not, but now every contender builds a
frame, so the medium competes with more runnable radios. Lowering the radios' priority instead needs no
permission, but would starve them on a shared machine.

## Clocks between hosts

| option | result |
|---|---|
| Trust the wall clocks | Not built. The test machines promise only tens of milliseconds, more than the lead. |
| Follow host 0 | Not built. Losing host 0 would stop all others from correcting. |
| Measure offsets, slew to the median (chosen) | At most 0.8 ms between four hosts over 300 s. A step of a wall clock by one hour had no effect. |

Slewing is limited to `gnss.drift_ppm`, since a radio cannot tell it from drift of its own clock.

Refusing frames from a host with a wrong clock is not enough: its radios would go on computing ages
from that clock. So the outvoted host kills its radios. My first rule was "leave if more peers
disagree than agree". With three mutually disagreeing hosts all three would leave, and nobody could
rejoin. The rule now ranks hosts by votes and then by index, so that one always stays.

The disagreement test uses the bound of each NTP sample, not its estimate. Load lengthens round trips
and so weakens the test, but cannot trigger it.

A clock that ran 1,000 ppm fast for 40 s was outvoted three times, about every 15 s. I had expected
once: the rate test before a rejoin resolves only 0.5 ms plus a round trip in 2 s, and the round trip
was 2 ms. No radius, authenticity, ordering or staleness check failed.

## A wrong guess: real processes seemed to cost 15 to 40% more bytes

With the first, untuned core, four real 300 s runs took 230 to 316 bytes per radio per minute. The
simulator gave 203 to 220 for the same scenario and leads. I suspected the launcher's compression
threads, and moved the compression to one thread: 231 and 283 bytes, against 237 and 239 before, and
the same timer lateness.

The cause was my comparison. The simulator derives the radios' random numbers from the scenario's
seed, and that seed happened to be a good draw. With only the radios' random stream changed, 32
simulations gave 191 to 329 bytes, with a median of 239. One real run has to be compared with that
spread, and over a longer time.

## What limits 2,000 radios

With 500 radios on each of four 4-core hosts and the untuned core, 44% of the deliveries were more
than 8 ms late and 8% over 64 ms, although the hosts were half idle. Runs of 90 s:

| change | frames from other hosts that missed their deadline | deliveries over 64 ms late |
|---|---|---|
| Medium at nice -15 | 1,554 | 6,485 |
| State directories in memory, which removes 65 MB/s of writes | 4,205 | 12,219 |
| Radios under `SCHED_BATCH` | 2,743 | 15,857 |

None of them removes the tail, so none is in the product. A real-time probe saw no stall of the
machine above 8 ms. The scheduler's statistics showed the cause: in the dense part of each cycle the
medium's one thread was running or runnable for 50 to 100% of the time. It sends one authenticated
datagram per receiver, and each one wakes a process. More hosts divide that work; sender threads would
too, and were not built.

With the final core and 250 radios on each of eight 4-core hosts, 5% of the deliveries were more than
8 ms late and 0.02% over 64 ms, and the medium used 13% of a core. I had expected it to be the limit
again. The launcher used three times as much, and its records grew by 15 MB/s on every host.

## Measurements: is a slow cold start caused by real time?

The first run over four hosts with the final core violated `rebuild` at 120 s, before any fault. It
sent 587 bytes per radio in its second minute, against 326 in the simulation of the same seed. One
simulation is only one draw, so I ran `simulate --duration-s 195 --transmit-lead-ms 5` on that workload
with seeds 101 to 132:

| figure | four hosts | 32 simulations |
|---|---|---|
| Bytes per radio in the second minute | 587 | 207 to 550; six above 490 |
| Live share in the third minute | 95.9% | 95.9 to 100% |
| `rebuild` violated | yes | in 11; more than 10,000 times in three |

The protocol has slow cold starts without real time, and this run was about as bad as the worst of
them. I took it for one bad draw, but more real runs of seed 102 do not support that:

| runs | median time to a full view | `rebuild` violated from the start |
|---|---|---|
| Four hosts, three runs | 269 s (prolonged by the outages), 67 s, 105 s | two of three |
| One 8-core host, four runs of 195 s | 100, 77, 112 and 113 s | all: 5,249, 279, 15,859 and 44,074 |
| Simulator, seed 102 | 67 s | yes: 60 |
| Simulator, 32 seeds | 34 to 137 s; 100 s or more in three | 11 of 32 |

The question is open. The seed also fixes the channel, so seed 102 may be a hard one, or real time may
slow the election. Simulating seed 102 with only the radios' random stream changed would tell them
apart; I did not run that. The 30-minute run, with seed 101, took 69 s against 77 s in the simulator.

That run sent 10.8% fewer bytes than its simulation. Thirteen simulator seeds span 145 to 208 bytes, so
one pair of runs cannot show agreement within 5%.

## Missed deadlines with 2,000 radios

**Question for several machines:** with 250 radios on each of eight hosts, where does a frame from another host spend
the 11 ms between its radio's timer and its start, and what brings the misses from 0.8% to under 0.01%? One machine
cannot answer that: it has no network between the media, and builds and simulations keep its cores busy.

All runs below have 2,000 radios on eight virtual machines of 4 cores, in a cold start and a departure of all radios. The hypervisor
withheld 0 to 42% of a machine's CPU time (`vmstat`, steal), differently for each machine and run, so they are noisier than the run with 0.8%.

### Where a late frame spent its time

A temporary build logged each frame at every stage, with the kernel's receive timestamps. One run of 100 s for each column:

| | one thread | deliveries on a second thread |
|---|---|---|
| Busy time of the deciding thread, by host | 8.8 to 30.9 s | 3.2 to 9.1 s |
| Of that, authenticating and sending to radios, or handing over | 70 to 82% | 16 to 25% |
| The radio submits, relative to the start: p50, p99, p99.9 | -11.0, -6.2, +5.4 ms | -11.0, -6.1, +6.9 ms |
| Waiting in the sender's medium's socket: p50, p99, p99.9 | 0.07, 23, 70 ms | 0.06, 8.6, 31 ms |
| Between the machines: p50, p99, p99.9 | 1.7, 20, 48 ms | 1.8, 27, 58 ms |
| Frames from other hosts that missed their deadline | 3.9% | 2.7% |
| By longest stage: sender's medium, network, radio, held back as a probable loser | 2,740, 686, 101, 49 | 637, 1,417, 98, 47 |

I had expected the second thread to be the fix. It removes two thirds of the deciding thread's work, but the tail is that of the machines:
a virtual CPU stops for up to 140 ms. The late radios alone, or the held-back frames alone, exceed 0.01% several times over. No speed meets a deadline of 11 ms there.

### Options

| option | result |
|---|---|
| A fixed delay of all decisions | Not built. It would have to be over 100 ms, for every frame. |
| A longer transmit lead | Not built. It changes the protocol, and would have to be as long. |
| Put a late frame on air anyway | Not built. Receptions that it overlaps are already delivered, so the channel would be easier than the model. |
| Each medium announces a horizon, and waits for the others' (chosen) | Conservative synchronization: below. |

Periodic horizons would add their period to every delivery. But all media know the same events, so each sends one when an event is due, and a calm
cluster waits only for one datagram. A frame that is held back until its decision would break the horizon, so all conditional frames are forwarded again. That had
congested the media before; now the messages of up to 2 ms share a datagram, and the deciding thread has the time. The horizon is the present, and no later: a promise of one lead
ahead would save the wait, but refuse about 1% of the radios' frames. The wait ends after 0.3 s, under the delivery deadline, so a lost host stops nobody.

Three runs of 80 s each, alternating on the same machines:

| | before | horizons and the second thread |
|---|---|---|
| Frames from other hosts that missed their deadline | 1,208 of 56,301; 672 of 53,391; 2,631 of 59,103 | 0 of 200,228; 0 of 217,930; 0 of 224,125 |
| Unconfirmed frames | 729; 404; 1,544 | 0; 0; 0 |
| Local frames that missed their deadline, of about 51,000 | 9; 9; 15 | 68; 99; 118 |
| Delivery: half within | 1; 1; 2 ms | 8; 8; 16 ms |
| Delivery: 99% within | 32; 32; 64 ms | 64; 128; 128 ms |
| The medium's share of a core | 8.1; 8.1; 8.3% | 12.0; 12.2; 12.7% |
| Bytes per radio per minute (simulator: 282) | 269; 269; 282 | 266; 268; 269 |

The gain has two costs. Every host now waits for the slowest. And a radio that submits its frame after the frame's start is refused by its own medium (0.2% of the
submissions), where the frame used to go on air at that host alone and be missed at the seven others.

## 2,000 radios on coded gossip

**Question for several machines:** do 2,000 real radios keep every promise through a departure of all radios and the loss of a host with
its disk, do they match the simulator, and where does the time go? One machine cannot lose a host, nor run that many processes beside other work.
I expect eight hosts of 4 cores to be the smallest cluster that is not overloaded: each is about 30% busy, and the earlier run had the same size.

That guess was wrong: with 62 radios per core, the radios skipped many of their own slots (below). **Second question:** does the difference from the simulator vanish
with 16 radios per core? That takes 16 hosts of 8 cores.

It does. Neither run had a violation. [docs/cluster.md](../docs/cluster.md#measurements) has later runs.

| figure | 16 hosts of 8 cores, at 66d97db | simulator | 8 hosts of 4 cores, at d5b8990 | simulator |
|---|---|---|---|---|
| Bytes per radio per minute | 159.3 | 159.2 | 163.4 | 140.8 |
| Live share | 99.96% | 99.98% | 96.77% | 99.99% |
| Foot radius p95 | 492 m | 453 m | 1,357 m | 523 m |
| Frames from other hosts that missed their deadline | 0 of 1,293,433 | | 7 of 494,833 | |

### Why 62 radios per core are too many

The first run was live for 96.8% of the entries, against 99.99% in the simulator. I suspected the horizons, whose deliveries were over 64 ms late in a tenth of the cases.
But the worst subjects had logged reports without a frame. From 130 s on, the share of reports whose slot stayed empty was:

| slot's time within the second | 8 hosts of 4 cores | 16 hosts of 8 cores |
|---|---|---|
| 0 to 0.05 s | 44% | 5.5% |
| 0.05 to 0.15 s | 29% | 1.2% |
| 0.45 to 0.95 s | 7 to 8% | 0.6 to 1.0% |
| All | 12% | 1.0% |
| By host | 5% at a steal of 2%, to 24% at 25% | 0.1 to 1.5% |

All radios run their tick and get their sample at the whole second, and a slot has the same phase in every round, so the same radios lose report after report.
As a check, the simulator of commit 66d97db dropped 10% of the report frames, and 40% of those in the first 0.1 s of a second. Its live share fell from 99.98 to 97.9%, its bytes rose from 159 to 184, and its foot radius p95
from 453 to 1,379 m. So skipped slots explain most of the difference. Not tried: a phase of the tick for each radio, and a faster repair of a report that was never sent.

### Where the time goes

The run on 16 hosts of 8 cores. The phases of the radios are from the summaries of all views.

| bytes per radio per minute | total | by purpose |
|---|---|---|
| Processes | 159.3 (2.6 times the oracle) | delta 77.7, control 46.9, overhead 19.5, tag 11.2, header 3.2, anchor 0.7, confirmation 0.1, repair 0.1 |
| Simulator | 159.2 | delta 76.3, control 46.9, overhead 19.8, tag 11.3, header 3.2, anchor 1.4, confirmation 0.1, repair 0.1 |
| Oracle, without the loss of the host | 61.6 | uplink 25.4, gather 5.5, spread 27.3, anchor 3.4 |

Seconds until a share of the machines had finished. For fixes, the median and the 99th percentile:

| phase | machines | half | 90% | all | limit for all |
|---|---|---|---|---|---|
| Cold start, from the first fix | 2,000 radios | 85 | 88 | 115 | About 12: five times [that of 400 radios](where-the-time-goes.md) |
| One fix, from 180 to 300 s | 2,000 radios | 6 / 30 | 8 / 32 | 12 / 36 | About 0.03, as for 400 radios |
| One fix, from the departure on | 1,875 or more radios | 7 / 31 | 10 / 34 | 17 / 54 | The same |
| Three emergencies | 1,874 radios | 5 | 8 (99%) | 10 | The same |
| The lost host's radios are all stale | 1,875 radios | 59 | 59 | 59 | 60, by the contract |
| After the run: waiting for the lost host | 15 hosts | 31 | 31 | 31 | `--merge-timeout-s` |
| Measuring the own views, and exchanging the results | 15 hosts | 33 | 34 | 35 | Not counted |
| Scoring the summaries | 15 hosts | 15 | 19 | 21 | Not counted |

During the run the hosts spent 4 to 6% of their CPU time in programs, 10 to 14% in the kernel and 1% waiting for the disk. The hypervisor withheld 3 to 13%, and they were idle for 68 to 80%.
So the radios wait for the channel, not for the hosts: a frame's delivery takes milliseconds, and a fix seconds. The last two hosts to finish had the highest steal.
Real processes do not trace reports, so their delay is not split by cause; the simulator's [tables](where-the-time-goes.md) do that. This run had no restart and no merge.

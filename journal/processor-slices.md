# No call over 5 ms on a Cortex-M4

Counts are instructions in QEMU, from `make firmware-replay` on `ridges-a`: 600 s of 400 radios and 180 s of 2,000, with a transmit lead of 5 ms unless stated.
At 64 MHz and 1.5 cycles each, 5 ms are 213,000. They are exact for a trace, so no run was repeated. The profiles came from a throwaway QEMU plugin that kept a call tree.

## Problem

| longest call, and calls over 5 ms | 400 radios | 2,000 radios |
|---|---|---|
| `handle_timeout` | 2,860,000; 168 | 16,157,000; 156 |
| `handle_frame` | 684,000; 233 | 2,055,000; 447 |
| `get_view` | 444,000 | 1,628,000 |
| Mean load | 2.2% | 8.2% |

There are two problems, and I first took them for one. A long call blocks the host's main loop. A long build misses its slot, however it is divided.

## Wrong guess: one cumulative pass in the planner

`plan_naming` was 73% of the longest build, because each step of the bisection codes the bitmap again. But the bitmap is coded newest first with an adaptive model, from an end
that the step chooses. So no two steps share a prefix, and a cumulative pass would change the frames. The planner is also only 3% of a simulation's time.

## Fewer instructions

| change | its own gain | kept |
|---|---|---|
| A bisection step stops at the first naming that fits, and a lower bound skips two logarithms | Longest build 2,860,000 to 2,609,000; naming 50 to 40 million in total | yes |
| `-Os -flto` | None: longest build 2,628,000. Flash 279 to 257 kB | no |
| `-O2` for the whole image | Longest build 2,609,000 to 1,999,000; load 2.1 to 1.7%. Flash 374 kB | no |
| `-O2 -flto` | 1,964,000; 366 kB | no |
| `-O2` for the 21 files with the long loops | Measured only together with the slices: the longest build is about that of the whole image at `-O2`, with 355 kB for both | yes |
| Parity only for the words that a layer has, one multiply-accumulate for each bit, 32-bit division in the lattice, 32-bit window positions | Not separated from each other, nor from a shortcut in the reconciler's tick: load 1.9 to 1.8%, and 7.0 to 6.2% | yes |
| Code lengths from a `RangeEncoder` and a series in place of `log2f` (commit 6fe18d72) | Longest delay of a frame 49.5 to 37.2 ms, and 223 to 175 ms. It changes some frames | no |

After that the profile is flat: elimination 12%, reading entries 8%, AES 4%, and no other function above 4%. A full digest of keyframes takes 340,000 to encode alone,
and cancelling the known reports of one frame up to 880,000. The factor of 10 to 40 that was missing is not in these loops.

## Slices

| option | why not |
|---|---|
| A state machine for each stage, as in the parity solver | About 40 functions, up to nine deep, would each split into a start and a continuation. |
| Slices by estimated cost, as in the solver | They run in the simulator too, where they cost events and can reorder them. Each estimate must be maintained. |
| Other events between the slices of a build | A received frame changes the window, and overwrites the one `Digest`. A second one costs 11 kB. |
| A callback in which the host does its other work | The call still does not return. |

Chosen: C++20 coroutines whose frames are on a stack of 5 KiB in the node. At each check they ask the host, which has a cycle counter, so the core needs no cost model.
A host that never ends a slice gets the same calls as before, and three simulations (overlapping faults, ridges with 400 and 2,000 radios) gave identical reports.
The coroutines are about 1.5% of a simulation's profile. `SliceTest` compares the frames and the storage of a mesh that suspends at every check with those of one that never does.

| step | longest `handle_timeout`, 400 / 2,000 | longest `handle_frame` |
|---|---|---|
| Between the stages, and in the loops over entries | 423,000 / 462,000 | 278,000 / 383,000 |
| Also in the digest's codec and in exchange frames | 236,000 / 293,000 | 122,000 / 227,000 |
| Also in the naming search, the tick and the track checksum | 126,000 / 211,000 | 108,000 / 184,000 |
| Also in the demand scan, the anchors and the reconciler's frames | 127,000 / 105,000 | 83,000 / 184,000 |

The last row came from new traces. After the third, one of three further traces of 400 radios had a call of 222,000, and another 198,000. Now they have at most 113,000.
The bound is measured and not proved: a new loop needs its check. A loop that was vectorized for x86-64 took 933,000 on the Cortex-M4, and only the replay of 2,000 radios showed it.
So did the merge detector's count, with 382,000 in each second. CI replays 400 radios, because recording 2,000 takes minutes.

Not sliced: `handle_boot` (4.4 and 22 million, over half of it the search for records of state version 1), reading the log, and the call that sets or steps the clock (181,000 and 760,000).

## The slot

The replay now runs the calls in turn on a virtual processor, and counts the frames that reach the transceiver less than 1 ms before its turnaround. At a lead of 5 ms, 84 of 142 do.
A node builds two leads early, so a lead of 30 ms covers 59 ms. Three traces of 400 radios then had 0 of 171, 0 of 89 and 3 of 96 late frames; the longest delay was 104 ms.

Bytes per radio per minute, 600 s with a departure at 300 s, seeds 501 / 502. All promises held, and the live share stayed above 0.998.

| lead | `reference` | `ridges-a` |
|---|---|---|
| 5 ms | 152 / 148 | 471 / 422 |
| 15 ms | 151 / 150 | 491 / 426 |
| 30 ms | 151 / 152 | 489 / 434 |
| 60 ms | 160 / 153 | 498 / 437 |

With 2,000 radios (`roster-2000`, 400 s, seed 501 only), a lead of 120 ms took 148 B against 130 B, and the live share fell from 0.9998 to 0.9949.
A separate lead for builds would cost the same staleness, so there is none.

## RAM

195,508 to 193,000 B, before later features took 1,100 B of that. The tasks' stack adds 5.1 kB. The planner's prefix costs lost 4.1 kB (20 to 12 B each), and the machine stack 3.6 kB, because a received exchange message now lives on the tasks' stack.
The aim of 8 KiB less was missed. The rest is in tables whose size is behavior: the window 34 kB, the decoder 35 kB, tracks and notices 34 kB.

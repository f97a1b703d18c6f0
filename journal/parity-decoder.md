# The parity decoder

## Problem

Coded gossip forwards reports as random GF(2) combinations, so each radio solves a small linear system two or three times a second.
The prototype decoder (`parity_codec.hpp` in the commit that [protocol-prototypes.md](protocol-prototypes.md) names) was correct, but had four problems.

| problem | evidence |
|---|---|
| It could not be interrupted | One call took up to 19 million Cortex-M4 instructions, about 0.4 s. A radio would miss its slots |
| The conflict search decoded a frame up to 32 times in one call | Not measured; at least as long |
| It was the simulator's hot spot | 400 radios decode 900 frames per simulated second |
| It took 59 KiB in every roster | A whole node of 400 came to 233,572 bytes, against a limit of 196,608 |

Models wrote and ran everything here, on a shared 32-core machine under heavy load. Times therefore vary by about 30%.

## Slices

`ParitySolver` is a state machine: plan, substitute, select a subset of frames, fill the matrix, eliminate, assign, deliver. Each phase
charges estimated instructions to a budget, and resumes at a report index, not at an array position, because a new frame may insert unknowns in between.

A new frame must evict an old one. Aborting the elimination for that would starve exactly the large systems: 0.4 s of work, with three frames a second.
So the frames of the current system are locked, and the oldest other one is evicted. If all are locked, the new frame is dropped.

The port changed no outcome. In the prototype node, 600 s, seed 1, steady bytes per radio and minute:

| decoder | reference | six hops | ridges |
|---|---|---|---|
| Prototype | 133 | 223 | 325 |
| Sliced | 133 | 224 | 327 |

`make firmware` counts instructions in QEMU, on workloads at the limits of the tables. The first version yielded only between columns, and its longest
slice had 189,000 instructions: one column of a 576 by 512 matrix. Yielding between the words of a column gives 108,000.

`add_frame` is not sliced, because the caller owns the list of named reports. It takes 44,000 instructions for 100 reports. For 1,024 reports of the
greatest width and 256 rows it took 8.1 million, and 5.8 million after the bit scan was split into 32-bit halves. No real frame comes near that.

## Speed on x86-64

`perf` samples (4,000 per second) in the prototype node, for 400 s of the reference scenario. Each change affects its own functions.
Two unchanged functions moved by +1% and -29% between the two runs, which shows the noise.

| change | functions | before | after |
|---|---|---|---|
| Update the later columns instead of reducing the newest one | Elimination | 7,702 | 2,314 |
| A report's columns are rotations of one hash | Filling the matrix | 1,499 | 812 |
| The same, and the next change | Subtracting known reports | About 4,300 | 2,970 |
| Look each report up once, except in the test for a redundant frame | The store's lookup | 4,492 | 2,761 |

- Reducing one column against the basis is a serial chain of five operations per step, even without branches. Updating all later columns from
  one pivot does the same operations independently. With 32-bit words, stored word by word, plain SSE2 does four columns at a time, and the Cortex-M4 needs no 64-bit shifts.
- Rotations make each report's block a Toeplitz matrix, which maps any nonzero value to a uniform one, as a fully random block does. `FailsAsRarelyAsRandomMatrix` checks
  the rank failures of layer 0 against the theory.
- A system uses at most 24 surplus rows per frame. The first limit was 16, and a unit test failed at its third seed. That looked like a defect of the hash,
  but 400,000 trials gave 27 failures, where 29 are expected.

`build/benchmarks/parity_benchmark`, microseconds of CPU time, one run each:

| reports, lost, frames | before | after |
|---|---|---|
| 100, none, 1 | 1.1 | 1.1 |
| 100, 15%, 1 | 21.8 | 13.9 |
| 100, 50%, 2 | 132 | 77 |
| 400, 35%, 8 | 1,198 | 724 |

In the product's node, two more changes left the report of 600 s of the reference scenario identical. Both runs were simultaneous, with about 100,000 samples each.

| change | functions | before | after |
|---|---|---|---|
| `find_codeword` returns a pointer. GCC built the `std::optional` on the stack, and the reload stalled | The lookup and its callers | 8,517 | 7,299 |
| `AdaptiveBit` multiplies by a reciprocal instead of dividing | `decode_digest` | 5,940 | 4,505 |

The decoder and its lookups now take 18% of the simulator's time. Subtracting the known reports is the largest part, with 6%. Its samples are on two hashes
per report and on the loop over the set bits, whose branch is unpredictable. Summing the hashes by the low five bits of the codeword would remove that branch; it was not tried.

## Memory

| step | bytes for one node of 400 |
|---|---|
| First measurement | 233,572 |
| Size the decoder by the roster: 320 columns and 640 unknowns instead of 512 and 1,024 | -29,000 |
| Allocate the step logs of the subject table only for the protocols that use them | -14,400 |
| With 3,000 bytes that other components added meanwhile | 193,532 |
| With the reconciler, and an example in which the radios separate, so that it reaches the deepest stack: 13,124 bytes instead of 2,348 | 200,124 |
| Name a frame's reports by 16-bit offsets | -4,912 |
| Decode an exchange message in place | -3,360 |
| Result | 191,852 |

Among 400 radios, in 600 s each at six hops and over two kinds of ridges, 35 of 2.97 million systems had 320 columns or more, and 31 of those were in one run.
36 had 512 unknown reports or more. A frame that does not fit is not lost: its reports are requested again.

Not tried: elimination by rows needs only a triangle, which would halve the matrix, but it brings the serial chain back.

## The guard

`codeword_conflict_test.cpp` runs 60 whole nodes over three hops at 30% loss, and counts map entries of *other* subjects whose fix is not in their subject's log.

| fault | conflicts detected | wrong entries | without the checksum, 8 seeds |
|---|---|---|---|
| 15 duplicate radio numbers | 5,300 to 6,700 | 0 | 13,303 to 48,924 |
| A flipped bit in every fifth report of 20 subjects | 1,900 to 2,800 | 0 | 21,572 to 71,596 |
| 30 radios reuse times, and then their clocks step forward | 0 | 0 | 0 |

- The first version of the test had one conflicting subject, and passed without the checksum in seven of eight cases. The surplus rows expose most poisoned
  systems, and the quarantine ends the conflict after about 60 of them. Only many subjects make the checksum the deciding check.
- The clock step yields no conflict, because the step clears the window. With both the clearing and the checksum disabled it yields 91 to 180, and still no wrong entry:
  a radio that makes a backward step waits until its used times are over, so at most two rounds exist in two variants. That case therefore shows only that nothing else goes wrong.
- Among 400 radios with one subject's bit flipped in each round, the search and the quarantine cut the conflicts from 54,793 to 556, and the bytes from 150 to 144, which is the
  figure without a fault. With one duplicate number they cut the conflicts from 31,643 to 989, but the bytes rise from 139 to 146.

A step is relative, so a track that took the wrong variant stayed offset, and live, for ever. A keyframe from a subject that locates a conflict in its own report
repaired 123 of 160 damaged subjects, against none before. The others never heard a parity block from a radio with the wrong variant.
So the index of each conflict is now flooded, and `SubjectsRepairTheirEntriesAfterFlippedBit` requires that every subject is repaired.
A periodic keyframe would cost about 50 bits per period on every hop; it was not measured.

# Simulator speed

## Problem

A 14-hour shift with 400 radios must simulate in 120 s on 8 cores, which is 2.4 ms per simulated
second, with the same result at any thread count. A radio can answer a frame one turnaround (1 ms)
later, so threads can run independently for only 1 ms of simulated time. The reference workload has
about 45 such windows with parallel work per second, and most hold under 250 us of work in total.

## Design

Windows first ran on oneTBB, whose round trip took longer than a window's work per shard. A pool of
polling threads replaced it. Work stealing followed, because the cores of a shared machine differed in
speed by a factor of two and each window waited for the slowest.

## First profile

Commit 80255f1, the first hour of the 14-hour reference workload, 8 threads, on a shared AMD EPYC with
a load average of 10 to 15. `perf record` samples, grouped by symbol name:

| part | share of all threads' time |
|---|---|
| Protocol core, with its cipher | 40% |
| Waiting for a window or for other threads | 38% |
| Scorer, with the scored links | 6.5% |
| Medium | 4.6% |
| Loading the tracks of all 14 hours | 3.9% |
| Event loop | 1.9% |
| Unclassified, such as `memmove` | 4.9% |

Cycle counters around each round of the pool split the wall time of the one-hour workload:

| part | seconds |
|---|---|
| Work, divided by 8 threads | 10.8 |
| Imbalance and synchronization within rounds | 5.0 |
| Between windows: windows with one or two active shards, such as a relay encoding its frame | 2.8 |
| The scorer's serial start of each second | 0.5 |

So a free medium and scorer would save about a tenth. The waiting is larger. I wrongly concluded that it
follows from the protocol, because a relay encodes on one thread and only then can its neighbors decode.

## Tried without a gain, with barriers

Wall time in seconds for 600 s of `lumen-ridge.toml` on 8 threads: median and range of five
alternating runs. Each series has its own baseline, because the machine's load changed.

| change | with it | baseline |
|---|---|---|
| 1 shard per thread instead of 3 | 3.49 (3.19 to 3.90) | 3.58 (3.32 to 3.77) |
| 2 shards per thread | 3.55 (3.41 to 3.74) | the same |
| 5 shards per thread | 3.39 (3.23 to 3.45) | the same |
| Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 3.39 (3.31 to 3.59) | the same |
| Link-time optimization | 3.00 (2.91 to 3.32) | 3.15 (2.87 to 3.31) |
| Link-time optimization and huge pages | 3.12 (2.80 to 3.24) | the same |

Every median lies within its baseline's range, so none was adopted. A gain of 5% would not show on
this machine. On one thread, 300 s took 7.73 s plain, 7.83 s with link-time optimization and 7.95 s
with huge pages (medians of three).

Wrong guess: the slowest shard of a window takes about three times the mean, and I blamed stolen
shards for losing their cache. With one shard per thread, where little is stolen, the run was no faster.

## Deferred events

With the sweep relay layer (commit fdea1f9), 1,200 s of the reference workload took 4.7 s. Cycle counters
showed that the event loop took 3.3 s of it, for 1.8 s of work per thread:

| windows | count | wall s | work s per thread |
|---|---|---|---|
| One or two shards, run serially: a radio encodes | 51,058 shard runs | 0.60 | |
| Under 200 us of work: mostly an uplink is received | 34,286 | 0.80 | 0.46 |
| More: a digest is received, or all radios commit | 12,712 | 1.87 | 1.39 |

The 1 ms lookahead holds for any protocol, but a slotted radio knows much more: most receivers of a
frame will not transmit for seconds. `Node::get_earliest_channel_access` states that time, and the
simulator ends the run if a node breaks it. Earlier events go into a queue per radio. Only the next sender
must catch up before a window ends, and the other threads work through the queues meanwhile.

The core makes its statement true by construction, by never moving an action before it. Deriving it
from the schedule alone would fail in holdover, where received frames shift the slot time.

Deferring while keeping the barriers was considered and not built. Each deputy wakes in its own window
and would decode its whole queue serially, an estimated 1.5 ms per simulated second.

After the change the event loop took 1.96 s for 1.59 s of work per thread.

## What each change gains

Each row adds to the one above. Reports stayed byte-identical. Wall time is for 900 s of the one-hour
reference workload on 8 threads: median and range of three alternating runs at a load average of 12.

| change | wall s | gain alone |
|---|---|---|
| Commit fdea1f9 | 3.80 (3.71 to 3.96) | |
| Deferred events | 3.03 (2.95 to 3.21) | 20% |
| Predictor and reach bound inline and in 32 bits; confirmed position computed once | 2.97 (2.89 to 3.20) | within the noise |
| Prefetching of the map and of storage; no division in `get_ring_cell` | 2.68 (2.67 to 2.85) | 10% |
| Runs of equal entries tallied once; no prediction while the delayed estimate waits | 2.60 (2.49 to 2.79) | within the noise |
| No store-forwarding stall in `show_track`; contiguous rows of scored links; stale entry cache | 2.89 (2.52 to 2.93) | none shown |

In the profile, prefetching and the skipped predictions took `get_view` from 9.6% to 7.8% of the samples.
Tallying runs left that part of the scorer at 5.5% of a total that fell by 12%. I had expected it to
halve, but each thread sees only 50 observers per second, and the cache misses in the histograms remain.

On an otherwise idle machine, the whole hour took 10.19 s (9.86 to 10.36) at fdea1f9 and 7.82 s (7.13 to
7.93) at 092c26f. Fourteen times that is 109 s. Both real 14-hour runs were on the shared machine and
missed the target: 159 s at c2ab064 with a load average of 11 to 27, and 134 s at 50795d5 with 10 to 21.

At 2,000 radios, the first 350 s on 8 threads took 23.8 and 25.3 s at fdea1f9, 19.5 and 21.6 s without
the stale entry cache, and 18.3 and 19.1 s with it. Many entries are stale during that start, and each
needed a search of the subject's log. The cache takes the search from 10% to 2% of the samples, but adds
5% of its own with prefetching, and 8% without. With 2 slots per subject instead of 8 it gained nothing.

## Tried without a gain, after deferral

| change | result |
|---|---|
| 1, 2 or 4 shards per thread; a priority horizon of 20 or 400 ms; stealing after 100 or 5,000 polls | Within the noise of three runs |
| `Subject` packed from 68 to 64 bytes and aligned | 6.9 to 7.6 CPU s against 7.2 to 8.0, for 400 s on one thread |
| Huge pages, on top of that | 6.3 to 8.4 CPU s |
| A table of reciprocals for the range decoder's division | About 1% of all samples, for an 8 KiB table |
| A branchless search of the last 8 logged reports | Still 10% of the samples at 2,000 radios |
| Link-time optimization, and `-march=x86-64-v3`, both before deferral | 9.3 to 9.7 and 9.3 to 9.5 CPU s against 9.3 to 10.4 |

## What remained after deferral

| part | share of all threads' time |
|---|---|
| Idle: dependent windows, and the scorer's serial start of each second | 25% |
| Range decoding, which waits for one division per symbol | 13% |
| `get_view` | 8% |
| Checking and tallying entries | 7% |
| Merging steps | 8% |
| Link margins and loss, for frames and scored links | 7% |
| Commits | 6% |

Not built: computing the next second's scored links and connectivity on idle threads. They do not
depend on the protocol, but are about 7% of the wall time, and would need a second copy of the link model.

## Digest cache, and work for waiting threads

The 14-hour workload had last taken 149 s. Requests and replies then added 6%: on an idle machine (CPU
family 25) one hour took 7.51 s (7.29 to 7.87) at 9c56b28 and 7.97 s (7.50 to 8.44) at c014a6a, in four
alternating runs. The profile at c014a6a had a third of all samples in polling. On one thread, 16% were
in decoding the same digest at each receiver, and 5% in two scans of the subject table.

### Method

All other figures are from a shared machine (CPU family 26) at a load average of 6 to 33, where wall time
cannot resolve 5%. What can: start all builds at once with `--threads 1`, pinned to the same core, and
compare their CPU times. They then share the same disturbance, and the ratios on three cores agree
within 1%. That does not measure waiting, for which timers around each phase of a second were used.

### What each change gains

Each row adds to the one above. CPU time is the mean of three cores for 400 s of the reference workload.
Wall time is for 900 s on 8 threads: median and range of seven alternating runs.

| change | CPU s | gain alone | wall s | gain alone |
|---|---|---|---|---|
| Commit c014a6a | 9.74 | | 2.81 (2.49 to 4.71) | |
| One `DigestCache` per thread | 8.39 | 14% | 2.48 (2.13 to 4.12) | 12% |
| Early exits in `reset_weights` and `measure_queues` | 8.19 | 2.3% | 2.36 (2.19 to 3.19) | within the noise |
| Views scored as deferred events | 8.22 | none | 2.40 (2.14 to 2.97) | none shown |
| Next second's positions and links as a `BackgroundJob` | 8.24 | none | 2.23 (1.90 to 3.90) | 7%, within the noise |

The cache adds at most 2,056 bytes of flash to the Cortex-M4 image, and no RAM.

I expected up to 25% from deferring the views. Two series gave 3% and -2%. A view must precede its radio's
first event, so the views are used up early in the second, before the threads run out of work. It is kept
because it removes one barrier per second, but its gain is unproven. The background job has no such
dependency. It took the phase that moves radios and fills the links from 198 to 50 us per second, and
left the event loop at 1,960 us against 1,950. Polling fell from a third to a fifth of the samples.

| 8 threads, alternating, wall s | c014a6a | 9cbdb01 |
|---|---|---|
| 400 radios, 14 hours | 145.6, 118.9, 106.0 | 113.3, 100.1, 104.9 |
| 2,000 radios, 300 s | 26.3, 23.9, 23.8 | 20.6, 21.3, 20.1 |
| 4,000 radios, 300 s | 74.3 | 58.0 |

The load fell from 33 to 14 during the 14-hour series, and the old build also met 120 s twice. Two earlier
runs took 145 s (old, under `perf record`) and 91 s (new). The new build was not timed on an idle machine,
nor on the CPU family 25 that gave 149 s. A gain of 15 to 20% would turn that figure into 119 to 127 s.

Reports were byte-identical in all of these runs, and at 1, 3 and 8 threads for the one-hour workload and
`faults/overlapping.toml`.

### Tried and not adopted

| change | result |
|---|---|
| Link-time optimization | 2.2% of CPU time; on the idle machine 7.26 s against 7.43 s, within the range. The installed library would need fat objects |
| Huge pages, on the idle machine | 7.32 s (6.88 to 7.63) against 7.43 s (6.98 to 7.61) |
| `get_view` in two passes: branchless for entries that hold their position, then the rest | Slower: 11.1% of the samples against 9.3% |
| AVX2 clones of `fill_shadowing` and `fill_margins` | 0.8% of the samples |
| `MotionState` assigned by field in `show_track` | About 0.5% of the samples, with `finish_commit` |
| Branchless `test_scored_links`, and `insert_sorted` searching from the end | 0.9% of CPU time together |
| 1 or 2 shards per thread | 2.57 and 2.49 s against 2.38 s (medians of five) |
| `pause` in the polling loops | 2.35 s against 2.30 s |
| Running the background job before stealing a shard | 2.32 s against 2.30 s |

### What remains

Polling is 19% of the samples, `get_view` 10%, checking entries 7% and the link model 6%. The event loop
keeps the threads 80% busy, and the serial part of each second is about 5% of the wall time. Loading
14 hours of tracks takes 1.4 to 2.3 s.

## Memory latency

After gossip mode the 14-hour workload took 122 s or more on the shared machine (CPU family 26). The
suspects were `GossipControl`, `GossipQueue`, `measure_gap_level` and `send_orphaned_notice`. None reached
0.3% of the samples at 400 radios, except `count_neighbors` (1.4%), which other callers use too. The profile at
5324aed was flat below `get_view` (13%).

A pointer chase explained more than the profile. Beyond the 1 MiB second-level cache, a load took 235 to
370 ns on that machine, and 225 to 250 ns with huge pages. Reading 8 KiB in sequence took 1.0 to 1.7 us. A
radio's state is about 200 KiB, so it is cold at every visit, and the number of dependent cache misses
sets the speed. The 35 us per radio and second equal about 120 of them.

### What each change gains

CPU time on one thread, with all builds of a series sharing one core as described above, for 400 to 900 s
of the reference workload. Each series ran once, at a load average of 10 to 30. Reports were byte-identical.

| change | CPU s before | after | gain alone |
|---|---|---|---|
| `ViewCache`, and `ShownTrack` of 20 bytes instead of 44 | 11.01 | 10.52 | 4.5% |
| Its slots in one cache line, and the map prefetched at once | 10.52 | 10.39 | 1% |
| No scan in `reset_weights` while no track can be overdue; cached `count_neighbors`; a list of the subjects with queued replies | 10.39 | 9.29 | 11% together |
| `start_commit` without a copy of the track, and without reading absent notices | 9.29 | 9.05 | 2.6% |
| Heap in huge pages | 9.78 | 9.26 | 5%; 10% in a later series |
| `Node::prefetch_state`: the node, and the subjects of the frames in its inbox | 9.26 | 8.64 | 7% |
| Map and pair histories prefetched at a fixed distance | 8.64 | 8.29 | 4% |
| Steps prefetched at a fixed distance, in the order of their use; neighbors prefetched | 12.85 | 12.35 | 4% |
| AVX2 clones of the link model | 12.35 | 12.19 | 1.3% |
| Anchors and renewals prefetched; `update_view` skips recovered subjects | 10.27 | 10.04 | 2% |
| All, 5324aed to 407bf93 | 9.58 | 5.44 | 43%; 32% in a series shortly before the last two commits |

The three scans were not timed apart. Their shares of the samples had been 2.5%, 1.4% and 1.3% at 400 radios,
and `measure_queues` had 7% at 2,000. Filling the scored links by column blocks with a vectorized test was not
timed apart either. Eight seeds of `ridgeline fuzz` on one thread took 11.0 CPU s instead of 14.4.

| 8 threads, wall s | machine | 5324aed | new |
|---|---|---|---|
| 400 radios, 14 hours | idle, family 25, alternating | 86.7, 83.9, 84.9 | a33db12: 80.2, 71.9, 70.7 |
| 2,000 radios, 300 s | the same | 11.5, 10.6, 10.4 | a33db12: 9.3, 9.0, 9.0 |
| 400 radios, 14 hours | load average 25 to 31, family 26 | 138.6 | 407bf93: 112.8 |

So the regression was at least partly the machine: the old build met the target where nothing else ran. The
wall time gains 15 to 19%, less than half of the gain on one thread.

I expected the view cache to remove most of `get_view`. It hits 99% of the time or so, judging by 0.14% of the
samples in `fill_entry`, but the loop kept 7%: it waits for the map's cache lines.

`MADV_COLLAPSE` copies the heap on one thread. At first it ran after 5 million scored entries, and took up to
10 s of system time in a 100 s run of 2,000 radios. It now waits for 60 simulated seconds per thread. The
glibc tunables for huge pages gain about 3% more, because they need no copy, but a program cannot set them for itself.

### Tried and not adopted

| change | result |
|---|---|
| Link-time optimization | 13.29 CPU s against 13.32 |
| The same with profile-guided optimization | 12.79 CPU s; 4% does not justify a training run in the build |
| Flushing all runs of `SteadyEntries` at the first view of a second | 10.57 CPU s against 10.51; the same share of the samples on 8 threads |
| Prefetching the view cache's slots at the first view of a second | 10.52 against 10.57 |
| Prefetching each slot 40 entries ahead | 10.14 against 10.04; at 2,000 radios, 1.5% fewer samples |
| Commits with a fixed prefetch distance | 10.53 against 10.52 |
| Loading a sender's subject table before its window | 2,002 us per second against 1,968; an earlier series gave 2,113 against 2,191 |
| 1 or 2 shards per thread | 2,135 and 2,002 us against 1,968; an earlier series had both ahead of 3 |
| Stealing after 16 polls; a priority horizon of 30 ms | 2,221 and 2,082 us against 2,113 |

The last three rows are wall time on 8 threads. To filter the host's noise, each 5 s cycle counts with its minimum
over six or eight runs. That still does not resolve 5%.

### What remains

Polling is 22 to 27% of the samples on 8 threads. A cycle has about 430 windows, and nearly all have one sender.
Work in windows with at most three due shards equals 43% of the wall time, and deferred events overlap only a part of it.
A third of that work is a relay's frame and a quarter an uplink, mostly scans of the subject table and encoding.
Running senders that cannot hear each other in one window would shorten it, and was not built.

`Subject` has 72 bytes, so each step touches two cache lines. At 2,000 radios, views and their checks take
29% of the samples once the start is over.

## 6,000 radios: the scorer, the views and storage

The aim is 50 CPU s per simulated minute and 8 GiB for 6,000 radios on a 40 km x 12 km perimeter, a quarter of them in camp. **It is not met.**
The first 130 s on one thread, with the protocol of e62bc52, in three alternating runs on an idle AMD EPYC:

| commit | CPU s | per simulated minute | peak memory |
|---|---|---|---|
| e62bc52 | 317 (291 to 326) | 146 | 15.1 GiB |
| a29a524 | 166 (164 to 173) | 77 | 10.8 GiB |

Other changes to the protocol lie between these commits, and move the live share from 0.18236 to 0.18235.

### The search for scored paths

I expected the checks of entries to be the scorer's share. But 47% of all samples were in `LinkSearch`: on a perimeter of 13 hops, every radio needs
its own search to a depth of 10, and each reads most of a 4.5 MB link matrix. One second's pairs, on a loaded Xeon:

| method | CPU s | rows read |
|---|---|---|
| One search per radio | 2.46 | About 27 million (estimated) |
| All searches level by level, in radio order; a binary tree of intersections shares their rows | 8.9 | |
| The same, ordered once by depth / by links / by true position | 4.0 / 1.1 / 0.79 | 3.8 million for the last |
| The sets sorted again at each level | 0.73 | 3.1 million |
| Also only the frontiers, not the whole sets (not kept) | 0.69 | 2.6 million |
| Sorted, in one buffer, with AVX2 | 0.56 | 3.1 million |
| **The same in stripes of 128 bytes, which fit the second-level cache** (4d23818) | **0.19** | 3.1 million |

Wrong guesses: I expected the searches of crewmates to coincide after two or three links. With shadowing, 5,682 of 6,000 still differ after five, and 1,515
after ten. Removing radios whose neighbors are a subset of another's gains nothing, because there is none. And radio numbers are shuffled, so their order shares nothing.

### Entries, views and storage

CPU seconds of the functions that each change affects, from `perf record` on a loaded Xeon: one run each of `coded` with 2,400 radios on the same
perimeter for 180 s, which is 1.04 billion entries. The whole run took 247 s before and 242 s after, so the load hid most of the sum of 17 s.

| change | before | after |
|---|---|---|
| Each distinct entry is checked once per second and thread, in any status, instead of runs of equal live ones | 25.1 | 23.8 |
| Those are accepted 64 at a time, and the caches outlive the minute | 23.8 | 17.0 |
| Each observer keeps its intersection of the window's paths | 3.8 | 0.8 |
| Missing entries are counted in bit planes | 3.6 | under 1.2 |
| A slot of the view cache in 64 bytes again, prefetched; `flag_version` had made it 128 | 10.5 | 8.3 |
| Storage in pages of 4 KiB: peak memory, of which the bit planes save 0.02 GiB | 3.15 GiB | 2.50 GiB |

The first row gained almost nothing alone: its loop took 110 instructions per entry, and the compiler turned its arithmetic on the status into a branch.
The paged storage costs about 1 s more in reads. The vector before it also held the unused gap between a record's two copies, and its spare capacity.

The report of this run is byte-identical before and after. Before the second row, so were those of four baselines and five fault scenarios, several with
violations, on one thread against two. `SteadyEntriesTest` compares the fast path with the full checks on falsified views.

### What stands in the way

- **The protocol.** It is three quarters of that run of `coded`: `scan_demand` 14%, `eliminate_columns` 13%, decoding each digest at each receiver 8%, and
  `clear_omitted_demand` 5% (commit 85bdf0f). `coded` has not been timed with 6,000 radios.
- **Entries.** Filling and checking still take 24 ns per entry on the loaded Xeon, which would be 52 s per minute at 6,000 radios. The profile of
  the loop is flat, with a third in the lookup of the slot. Only a view that lists its changes would avoid copying and comparing 48 bytes per pair and second.
- **Geometry.** The scored links and their paths take 0.2 s each per simulated second there, or 24 s per minute. The paths are searched on one thread, and again for the
  whole window whenever a radio becomes or stops being settled.
- **Memory.** 10.8 GiB are 320 bytes per pair. Counted from the structures: storage 96, the link history 15, the scorer's pairs 13, and most of the rest in the nodes.

## Coded gossip

Coded gossip took 2.0 times the CPU time of e62bc52 for the reference shift. The requirement is 1.5, and the goal less than 1. **Neither is met.**

The first profile, at f511c51 on one thread, was flat:

| part | 400 radios, 600 s | 2,000 radios, first 90 s |
|---|---|---|
| Elimination | 6.5% | 14.6% |
| Cancelling the held reports from a parity block, with their lookup | 9.6% | 2.5% |
| Scanning the demand | 10.2% | 9.4% |
| Reading a digest's entries | 7.3% | 2.2% |
| Sites | 7.9% | 3.2% |
| Range decoding | 4.7% | 3.6% |
| Planning a bitmap, with its logarithms | 1.0% | 7.5% |
| Filling and checking the views | 6.2% | 8.8% |

### What each change gains

CPU seconds on one thread of a loaded Xeon. All builds of a series shared one core, as described above, and each series ran once. Differences under 1.5% are
within the noise. Each row adds to the one above; the protocol changed between the series. The reports of each series were byte-identical.

| series | change | `reference`, 300 s | `roster-1000`, 60 s |
|---|---|---|---|
| 1 | a1151af | 9.07 | 10.01 |
| | Elimination on 16 columns at a time, with AVX2 and AVX-512 clones | 8.89 | 8.34 |
| | Carry-less products instead of a loop over a codeword's bits | 8.78 | 7.56 |
| | A bit set of the active reports instead of a scan of the window; the last demand's weight is kept | 8.24 | 7.26 |
| | `DecodingCache` for digests; a table of code lengths | 7.65 | 6.89 |
| 2 | After the old layers were deleted | 6.68 | 6.22 |
| | Prefetching the node, the senders and the recent reports | 6.45 | 6.18 |
| | `ReportBatch`: lookups without virtual calls, and vectorized hashes | 6.32 | 6.12 |
| 3 | Start | 6.50 | 6.36 |
| | `Divisor` for report times; no `std::optional<float>` through memory; prefetching only 6 of the node's 18 KiB | 6.25 | 6.25 |
| | Stored records and matrix columns without temporaries | 6.14 | 6.27 |
| 4 | Start | 5.22 | 5.65 |
| | `read_equal_entries` | 5.17 | 5.61 |
| | `DecodingCache` for decryption; fewer distances in the range's quantile; a shortcut for confirmations | 4.99 | 5.66 |
| | Fixed word counts for systems of up to 128 rows | 4.98 | 5.54 |
| 5 | The last row again | 5.36 | 5.94 |
| | Prefetching the decoder, the neighbors and the next radio | 5.31 | 5.97 |

Together they save 29% at 400 radios and 34% at 1,000. A slice of the decoder is still charged the firmware's cost, so it ends at the same word on every host.
After series 5, seven fault scenarios had the same report on two threads as before series 4 on one.

### Tried without a gain, and wrong guesses

| change | result |
|---|---|
| Link-time optimization of the protocol library | 7.66 s against 7.76 s, and 7.64 s against 7.62 s with 1,000 radios |
| Prefetching the whole node, on the EPYC below | 21.0 s against 20.3 s (medians of three) |
| Prefetching with 100 radios | 2.26 s against 2.11 s, so it starts at 200 radios |

- I blamed mispredicted branches for the time of `read_entries`. Without them it kept 8% of the samples, at about 50 instructions per entry.
- I expected the elimination's gain at 400 radios too. Their systems have a few words per column, so the latency from one pivot to the next sets the time.
- GCC vectorized the loop over a column's few words instead of the one over 16 columns, until an empty `asm` statement prevented that.

### Against e62bc52

User CPU seconds for the first 1,200 s of `lumen-ridge.toml` on one thread, on an idle AMD EPYC: median and range of three alternating runs. Each row had its own machine.
Neither the whole shift nor f511c51 was timed in this way, so the 2.0 above is no baseline for these ratios.

| commit | that commit | e62bc52 | ratio |
|---|---|---|---|
| 97530a6, after series 3 | 20.98 (20.82 to 25.89) | 12.66 (12.64 to 12.97) | 1.66 |
| 9c22d78, after series 5 | 20.31 (18.26 to 20.86) | 11.78 (11.38 to 11.89) | 1.72 |
| 9c22d78 again, beside two or three other runs | 21.80 (21.04 to 30.30) | 12.27 (11.95 to 16.37) | 1.78 |

On the Xeon, series 4 and 5 took 500 s of that scenario from 12.15 s to 11.16 s, and the changes to the protocol that followed took it to 11.61 s. The EPYC shows no gain
between the two commits, and its range is wider than that difference. In the last row's runs, a build without `prefetch_state` took 23.0 s, 5 to 9% more in each run, and
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gained nothing (23.0 s), so misses of the TLB are not the cause.

### What stands in the way

At 9c22d78 no function has more than 8.2% of the samples at 400 radios. Reading a digest's entries and cancelling its held reports take 17% together, the solver 9%,
the views 9%, the sites 7%, the demand 6% and prefetching 6%. Each receiver must compare each named report with its own window, so that work cannot be shared.
Fewer or shorter bitmaps would reduce it, but change the results.

The first 150 s of `roster-2000` take 71 CPU s on the loaded Xeon: 13% in the elimination, 10% in the views, 8% in reading entries and 6% in the demand.
At 97530a6, its first 40 s took 3.3 s on both 8 and 16 threads of the EPYC. All radios boot on one thread, and each reads its whole storage, which is 14% of that run's CPU time.
The efficiency of threads after the start was not measured.

## View keys and deep backlogs

At 6108c66c, the first 180 s of 6,000 radios on the 40 km perimeter took 705 CPU s on two threads of a loaded Xeon, and 17.4 GiB. The targets are 50 s per minute and 8 GiB,
and for the shift 1.5 times e62bc52. **None of the three is met.** [docs/simulator.md](../docs/simulator.md#speed) has the final figures.

The floor of the views is the memory traffic of a key and a history per pair: 16 bytes at about 10 GB/s, or 3.5 s per minute at 6,000 radios. They took 22 ns per pair, or 48 s.

### What each change gains

The Xeon's load average was 30 to 90, and equal runs differed by up to 20%. So these are shares of `perf record` samples, one run each, for the first 180 s of 2,000 radios on 11 km x 9 km
and of the 6,000. The shares after are of a total that fell from 123 s to 72 s, and from 705 s (two threads) to 342 s (one). The reports of both runs stayed identical, and so did those of
4 to 16 other scenarios at each of five steps, with faults, a transmit lead and two threads among them.

| change | 2,000 before | after | 6,000 before | after |
|---|---|---|---|---|
| The reconciler skips a roster whose entries are all released, and hashes silent tracks once | 9.9% | 2.3% | 14.3% | 3.6% |
| The demand scan prefetches again, and omits the weights of a saturated backlog | 22.2% | 20.4% | 10.7% | 10.1% |
| View keys instead of copied entries; missed `rebuild` deadlines are counted 64 at a time | 9.6% | 6.6% | 20.6% | 12.5% |
| `Report::is_applied` replaces the lookup of the subject's next index in a digest's entries | 6.9% | 5.8% | 4.7% | 4.4% |
| The deficits of a batch in vector lanes | 2.2% | 2.3% | 0.5% | 0.7% |
| Eight pivots per pass over the matrix, which a thread's nodes share | 9.0% | 9.2% | 5.1% | 7.3% |

The shared matrix also saves 218 KB per radio: 2.5 GiB became 2.1 GiB at 2,000 radios. After these profiles, radios without a time got keys too, which removes the 1.3 and 2.6 points
of hashing from the views. The parallel boot and path search were not timed alone; their serial parts were 10% of the samples at 6,000 radios.

At 400 radios, the builds shared one core for 300 s of `lumen-ridge.toml`. Each row is one series:

| builds | CPU s |
|---|---|
| 6108c66c / with view keys / with the sliced calls for microcontrollers / with `is_applied` | 6.59 / 6.31 / 6.73 / 6.56 |
| 6108c66c / with a shared task stack and matrix, and more sliced loops / with the sites in batches (mean of two) | 5.99 / 5.73 / 5.67 |

So the coroutines of the sliced calls cost about 6%, and the net gain at 400 radios is 5%.

### Tried without a gain, not kept, and wrong guesses

| change | result |
|---|---|
| A bound on the urgency and the priority from the requests and the newest reports alone | 68.7 s against 73.2 s at 2,000 radios. Not kept: the access by utility needs the oldest reports |
| Link-time optimization, on the EPYC | 3.5% (medians of three rounds of three). Not kept: each test program would repeat that link |
| The same with `-O2` | None |
| The same with a profile from another seed | 6.51 s (6.35 to 7.07) against 7.64 s (7.02 to 7.87) for 400 s. Not kept: it needs a second build and a training run |
| `-march=x86-64-v3`; prefetching into the second-level cache; not prefetching `RadioState` | Within the noise |
| No prefetching at all | 6 to 14% slower |
| Running a shard's radios in alternating order | 5.68 s against 5.67 s |

- GCC had deleted the scan's prefetch loop, because it had no other effect. A third of the scan's samples were on one load. `prefetch_line` now prevents that.
- My first vector loop for the deficits took 12% instead of 2%: GCC swapped the two loops and vectorized neither.
- Hashing a `ShownTrack` as five words stalled on store forwarding, and cost 2% at 400 radios.
- I expected the changes to save 20% at 400 radios, from their shares. Most of a removed function's samples were cache misses, which moved to the next reader of the same lines.
- I measured 1.5 times e62bc52 over the first 400 s, where its start weighs more. Over 2,400 s, with the departure, the ratio is 2.07.

### What stands in the way

- **400 radios.** No function has over 6% of the samples. A radio plans four times a second and may answer within 250 ms, so the simulator loads each radio's state about six times per second,
  for two or three frames each time.
- **6,000 radios.** Scanning the demand takes 10%, the views 10%, the elimination 7%, the scored paths 7%, the links 5%, the digests' entries 4% and the sites 4%. Halving all of them would not reach 50 s.
- **Threads.** In a profile on 32 threads, over half of the samples were polling. The hypervisor withheld much of that run's CPU time, so it is an upper bound.
- **Memory.** 8 GiB are 238 bytes per pair. The report window alone has 144, and the storage 96. Both are each radio's own state, so the target needs radios that share it, or a shorter window.

| bytes per pair at 6,000 radios, from one node's allocations and the structures | |
|---|---|
| Report window and next indexes | 153 |
| Two stored records | 96 |
| Track, shown track and view key | 52 |
| Notices, their forwarding and orders, unused in this run | 52 |
| Neighbors and the demand for anchors | 48 |
| Other state of the node | 48 |
| The scorer's histories and links | About 37 |

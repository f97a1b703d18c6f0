# The history

The command post saw everyone, and kept nothing. It needed a record under 100 MB per 14-hour shift of 400 radios, in which a trail opens within 1 s among 2,000 radios on day 14,
and which can never delay the live map. [docs/history.md](../docs/history.md) has the result and the current figures. All times here are from a 32-core machine at a load average of 30 to 60.

## How positions are stored

A shift has 1.3 million reports, and 14 days of 2,000 radios have 97 million. The two layouts with one row per report were tried for 2 hours of 400 radios, with a commit every 5 s, and scaled to a shift.

| layout | size per shift | written per shift | one person's 14 days among 2,000 |
|---|---|---|---|
| Rows, key (radio, time) | 47 MB | 9,500 MB | One range. Not built at that size |
| Rows, key (time, radio) | 45 MB | 310 MB | A scan of all rows: 9 ms for 192,000, so about 4.5 s from memory |
| One block per radio and 10 minutes, and appended fragments for the open period | 6 MB at rest, 16 MB if 30% move, 36 MB if all do | 170 to 400 MB | 2,016 lookups: 35 ms warm, 100 to 380 ms cold |

Both row layouts meet the size limit, which was a surprise. But the first rewrites one page per radio in each commit, on the flash that also holds the radio's state, and the second cannot open a trail.
They would also take 3.3 GB for the large incident, against 1.0 GB, and they lack the extra samples described below. The cost of blocks is that SQL cannot query positions, so the command exports them.

A fragment holds the same differences as a block, so closing a period only concatenates. Each period begins with a full sample of everyone. That makes a replay read one period, and lets the limit delete any prefix.

## What a sample is

The live map moves an entry by prediction, and widens its radius by that displacement. Three ways to replay it were considered:

| option | result |
|---|---|
| Store each second's entry | 20 million samples per shift. Not built: at 5 bytes each it is at the limit. |
| Store the track, and run the predictor again | Exact, but an old file would change its meaning with each change of the predictor. Not built. |
| Store the confirmed position, and age it | True, but its circle is smaller than the one on the screen at that time, so the replay looks more certain. |

The last one was kept, with a margin that covers the displacement. The recorder adds a sample whenever the live radius exceeds that of its last one. The margin is 1.5 times the displacement, so that takes a few samples per report.
It is most of the difference between 6 and 36 MB. Trails and exports use the radius without the margin.

That held in the unit tests, but not against a real post. The check compared five live views a second among 80 real radios with the replay of the next whole second, and counted the smaller radii:

| recorder | smaller than a live view | by at most |
|---|---|---|
| A view every 1 s, at any phase | 1,144 of 16,000 | 36 m |
| A view at 0.7 s of each second, after the live map has advanced its predictions | 393 of 15,994 | 10 m |
| And both radii compared at the same age | 0 of 16,000 | |

Each of those circles was still a true bound. The same real post wrote 42 KB in 567 s of a mass departure, which scales to 19 MB for a shift of 400.

## Time

The host's clock may be years off on a board without a battery, and the views had no time of their own, so `NodeStatus` now has it. Samples and events are offsets from their period. The first GNSS time of a boot then corrects
all earlier events with one `UPDATE`. A step is not corrected in that way: it is unknown since when the clock was wrong, and what the post then showed is what an inquiry needs.

## Events outlast positions

The emergency flag could have been a bit of the sample. It is derived from the events instead, so that a replay has it where positions were deleted or never stored. The active orders are a document of the period, because an order can end
while the post is off. Their receipts are events with a unique index, so a restart does not log 2,000 of them again.

The page's list of events first took 0.7 to 1.6 s, because it read 1.3 million receipts and dropped them in C++. Excluding them in the index scan made it 0.08 to 0.18 s.

## Reading without blocking

- One read transaction per export would let a slow phone stop the checkpoints, and the log would pass the disk limit. Closed periods never change, so the reader takes a snapshot of the open one, and then holds no transaction.
- The HTTP server has one thread. A read runs on a detached thread, at most 1 MiB ahead of its client. The live view took 1 ms in the median during a 450 MB export.
- Lowering those threads' priority was rejected: the process has one allocator arena, so a preempted export could hold the lock that the protocol needs.

## Wrong guesses

- A replay inside the live map, with a mode flag, looked smaller. But every live panel would have needed that flag, and one that forgot it would show the past as the present. A second map covers the live one instead, and no live code knows of it.
- `--history,!--no-history` on a `std::optional<bool>` made CLI11 set it to false when neither was given. Only the tests of the default noticed.
- Checking "no blocks are left" on each commit made the recording of positions alternate near the limit, since stopping closes a period and so creates blocks.

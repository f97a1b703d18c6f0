# Storage that flash survives, and the processor's load

## Problem

The core rewrites 48-byte records in place. The write trace of one radio over the 14-hour shift of `scenarios/lumen-ridge.toml`
(`record_relay --radio 7 --write-log FILE`) has 1,370,705 writes: 1,305 B/s, or 65.8 MB. Nothing here has run on hardware.

**Roofline.** 65.8 MB in 1 MiB are 63 erases of each sector. The limit of 100 allows an amplification of 1.59. A disk writes at least one page per sync: 4.1 kB/s.

## Options, on that trace

256 sectors of 4 KiB, 41 µs for a word and 85 ms for an erase. Commits had at most 32 records. littlefs is version 2.11, with 512-byte caches and 4-byte programs.

| storage | programmed | erases: worst sector | mean | stalls in 50,400 s | longest stall of one sync |
|---|---|---|---|---|---|
| In place: erase and program each changed sector | 783 MB | 24,818 | | 24,265 s | 0.89 s |
| littlefs, one file, rewritten at each sync | 2,709 MB | 2,929 | 2,748 | 87,553 s | 1.42 s |
| littlefs, one file that is appended to, and rewritten at 400 kB | 223 MB | 392 | 349 | 9,886 s | 1.55 s |
| littlefs, one inline file for each record, `block_cycles` 100 | 157 MB | 202 | 150 | 4,883 s | 0.63 s |
| The same, `block_cycles` 10 | 157 MB | 208 | 151 | 4,889 s | 0.63 s |
| **Circular log** | **77 MB** | **74** | 73 | 2,403 s | 0.019 s |
| The same in 192 sectors | 77 MB | 98 | | 2,403 s | 0.019 s |

littlefs copies a file's partial last block at each sync, so appending amplifies by 3.4. Inline files are its best case, but finding them reads 73 GB in the shift, and its
calls block through an erase. The log amplifies by 1.17, which is its 8-byte trailer: nearly all entries are superseded before their sector is reused.

## Design

- **The log lies below the `Platform`.** The node's two copies of each record are redundant on it, but it reads the durable copy during a sync, and removing one would change every simulation.
  They cost no writes, only 2 bytes of index each.
- **No copy of the storage in RAM.** It would take 64 KB. The index and the queue take 5.5 KB for 400 radios.
- **Entries of 56 bytes, not 52.** A 4-byte trailer leaves 17 bits of checksum, so about one torn trailer in 131,072 would replace another block's synced value. It would save 7%.
- **A commit is limited.** A relay's commit after a merge has up to 400 records: 230 ms of programming and five erases, inside one call. The host now states a limit, and the node continues after the sync. With no limit, as in the simulator and the daemon, nothing changes.
- **Erases are split and scheduled.** With whole erases that the host fits between the node's timeouts, no timeout was late either (400 radios over ridges, 600 s, 198 frames), but received frames waited up to 85 ms
  instead of 2 ms. Without scheduling, timeouts are late (`FlashStallTest.UnscheduledErasesDelayTimeouts`).
  The source for partial erase is Nordic's `nrfx_nvmc.c`, and its description in the nRF5340's product specification. The nRF52840's own was not at hand, so its 41 µs for a word are from memory.

## What failed

- **A plain ring fills up in a crash loop.** Each boot tears an entry, and the free sectors run out before the oldest one is emptied. Skipping used sectors was not enough: in the smallest log all
  sectors ended with a current entry. A boot now discards a last sector that holds only copies, if no other is free.
- **Erasing ahead came before relocation,** and failed a sync when it found no free sector. `LogStoreTest.RepeatedPowerLossesNeitherLoseAWriteNorFillTheLog` found both.
- **The daemon's first log was charged with 121 kB per sync** in `/proc/self/io`, for 5 kB of writes. The file had been created by one long write, so Linux cached it in large folios. It is now written by pages, and read without readahead.

## The daemon

3,000 syncs of the same trace, one for each second, through `StateStore`. `wchar` and `write_bytes` agree. Three alternating runs each:

| | bytes per sync, for 1,334 changed | CPU per sync |
|---|---|---|
| In place | 11,829 | 81 to 103 µs |
| Log | 5,599 | 80 to 128 µs |

The rest above one page is the 37% of syncs that cross into the next sector.

**Wrong guess: that a log makes the marker files needless.** `outdated-*`, `excluded-*`, `shown-fixes-*` and `unsynced-clear` record what happens while `state.bin` cannot be written or read, and the time of `unsynced`
tells a copy from the original. No format of `state.bin` can do either, so all stay. What went: the second image for undoing writes, and the separate path that upgraded a header.
A log also needs more blocks than the records that it replaces, so an earlier version stays in its layout while the disk is full. That shares the path of a key change, which now works from version 2 too.

## Instructions on the Cortex-M4

docs/embedding.md has the figures. The mean load is within 10% for both rosters, and **the limit of 5 ms for a call is missed**. A sampling profile of the calls over the limit:

| call | 400 radios | 2,000 radios |
|---|---|---|
| `handle_timeout` | About 55% in `PayloadPlanner::plan_naming`, which codes the whole bitmap again, with one logarithm per bit, for each step of two bisections | The same, and the passes over all subjects in `ReplicatedTable` and `ReleasePolicy` |
| `handle_frame` | Spread out: `read_entries` 15%, the range decoder 18%, AES 4% | `read_entries` 20%, the range decoder 32% |

| change | gain by itself |
|---|---|
| The cyclic product from two 32-bit multiplications per bit (kept) | Worst synthetic `add_frame`: 4,462,920 to 2,275,960. Longest real `handle_frame` in 300 s: 650,480 to 552,440 |
| `-O2` instead of `-Os` (not kept) | Load 2.5% to 2.0%, longest timeout 3.6 to 3.0 million, for 80 KB of flash that the log needs |

No local change closes a factor of 30. The planner needs one pass with cumulative costs, and building and decoding a digest need slices, which changes when frames are built and so every simulation.

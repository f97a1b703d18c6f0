# Evidence for last known positions, and views under slow storage

**The rule of witnesses described here is not applied.** It is commit 3b638d0 (branch `catchup-a1`). It lowers the share of seeds
of `overlapping.toml` that violate `ordering` to 1 or 2%, but not to 0, makes positions late on every seed, and fails two fault tests.
The tree keeps the rule that guesses, with [four repairs](#repairs-of-the-present-rule). **The fault is still open.**

## Problem

The catch-up guessed from timestamps whether storage was old, took a track that was newer than storage for the
newest, and took a lost reply for agreement. `overlapping.toml` broke `ordering` on 4 of seeds 151 to 166, with 45 vanished entries in all.

Violations are too rare to tune on. A temporary scorer patch therefore counted *behind* entries: positions that are first
shown while a connected neighbor holds any newer one. It also showed what I had guessed wrong. The radios in trouble do not have 100
neighbors. They are in the small partitions, with one to four connected neighbors, often restarted too, and 200 to 350 silent subjects.

## Options

Runs end at 590 to 780 s. Rows with different seeds, and rows after the transceiver defaults changed (marked *), compare only roughly.

| rule | seeds | `ordering` (seeds) | vanished per seed | behind per seed |
|---|---|---|---|---|
| Guess from timestamps and silence | 16 | 15 (4) | 3 | |
| 16 buckets shared by all queries, in uplinks, from every neighbor (d6b4c68) | 120 | 0 | 1,900 | |
| Answers name their query; 12 buckets, in uplinks; 8 witnesses | 16 | 0 | 930 | |
| ... 1 witness | 8 | 0 | 190 | 3 |
| ... no witness: only offers block | 8 | 15 (3) | 6 | 10 |
| 48 buckets, also in short contention slots; 8 witnesses | 8 | 0 | 620 | 0.1 |
| ... or all steady neighbors; queries 15 s earlier | 8 | 3 (1) | 340 | 1.5 |
| ... answers in every digest; anchors and queries count as statements | 16 | 0 | 100 | 2.6 |
| ... its variants: earlier queries, more short frames, full power | 64 | 11 (2) | 70 to 95 | 3 to 6 |
| ... statements expire after 20 to 40 s, and objections revoke them | 8 | 1 (1) | 230 | 1.4 |
| * Only the statements of restarted neighbors expire | 32 | 1 (1) | 190 | 5.5 |
| * Answers are corrected when a newer fix arrives; earlier queries; with expiry | 32 | 14 (2) | 370 | 2.2 |
| * ... without expiry | 32 | 14 (2) | 250 | 4.8 |
| * ... at least four witnesses; queries at the usual time  | 32 | 0 | 330 | 2.1 |
| * ... counting only neighbors with 3 dB; seeds 1001 to 1100 | 100 | 28 (1) | 285 | |

- **Uplinks alone cannot carry the answers.** In gossip mode a renewal takes 3 to 4 of the 6 bytes, and 70% of the answers were dropped.
  Replacing the renewal by a step gained nothing once other frames carried answers too.
- **Every heard neighbor is too strict.** Under overload a query at full power reached 9 radios on average.
- **The last violations were all one race.** A radio and its only good neighbor restart together. The neighbor truthfully says "nothing newer", gets a newer
  track from a third radio, and shows it in the same second. Expiry does not help, because the statement is fresh. Four witnesses do,
  at the price of most late positions: the other witnesses are marginal.
- **Required from three rounds, or from 1 dB,** failed 4 to 10 of 400 fault search seeds with vanished entries. The awaited
  radio had left, or had never had a scored link.
- **Ending the catch-up at 116 s without withheld tracks** raised a run of 2,000 radios from 267 to 780 bytes, together with relays that rotated stored anchors
  during a cold start. The old rule had kept incomplete radios catching up as a side effect. `is_expecting_tracks` now says so.
- **Seed 1005 failed through the RSSI bias:** the only scored link read 2 dB. Weak radios are now required if there is no other
  neighbor. Counting them always, or counting departed radios, failed 3 or 4 of 200 fault search seeds.
- **Statements in overhanging uplinks** raised `rebuild` among 2,000 radios from 402 to 3,619 on one seed, so large rosters send none there.
- **Masks of 64 bits** exceeded the Cortex-M4's 128 KiB by 6.6 kB. They now have 32.
- No gain: own gossip frames just for an answer, more gossip slots for querying radios.

## Result of 3b638d0

`ridgeline simulate scenarios/faults/overlapping.toml --set duration_s=770 --seed N`, for N from 2001 to 2100:

| count | total | seeds |
|---|---|---|
| `ordering` | 2 | 1: seed 2049, at 595 s, not traced |
| `vanished_entries` | 25,903 | 100 |
| `rebuild` | 4 | 1 |

The fault search passes seeds 1 to 200. Two fault tests fail: `overlapping` with 457 vanished entries, and the 100 restarts among 2,000 radios
with 2,348 `rebuild` violations. The Cortex-M4 needs 130,132 of 131,072 bytes of RAM.

An independent check found one more violating seed among 48 (910029), and that failing syncs release the stored track in place of a newer one.

## Repairs of the present rule

| failure | cause | repair |
|---|---|---|
| `UncheckedPositionFromOldStorage...` | A forwarded report without a base outweighed unanswered queries for only three rounds | It does so until the base or an answer arrives |
| A vanished entry on seed 1 of `overlapping.toml` | Under overload, the last step of a subject that then crashed blocked an answered track for good | Such a gap blocks for three rounds |
| Fault search seed 12 | A crash during the first catch-up stored "may have lost storage", although nothing precedes the incident | A boot at the incident's start does not store it |
| Old storage and failing syncs | The release showed the durable track although a newer one was held | It shows none until the sync, whatever the age of the storage |

On seeds 3001 to 3020 with `duration_s=770`, the first two leave `ordering` at 1 and lower the vanished entries from 5 to 3. The second
trades in the wrong direction in principle: the track that it releases on seed 1 is older than a neighbor's. Excused regressions rose from 1,286 to 1,302.

## Slow and full storage

A track that changed during its sync was skipped, so a sync longer than a round showed nothing. The view now
reads the durable version back from storage. A copy in memory would cost a track per subject.

While syncs fail, new reports are shown for the subjects without a stored track. Showing them for all
subjects would let a restart fall back to an older stored position. After a restart nothing can tell such a radio from one that lost its storage, so it gets the same
guarantee: no older position than its neighbors send.

# Evidence for last known positions, and views under slow storage

Last known positions moved back mostly because the newer ones could not be transferred in time. The tree uses
[vacant gossip slots](#vacant-gossip-slots) for that, and `overlapping.toml` no longer violates `ordering` on 100 new seeds.
**The release rule still infers from unanswered queries, and the fault search still finds violations.**

The rule of witnesses in the first sections is not applied. It is commit 3b638d0 (branch `catchup-a1`).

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

## Vacant gossip slots

### Which radio waits for what

A temporary scorer patch logged each violation with its holders, and the catch-up logged its evidence. Seeds 5001 to 5060 had 316
violations on 11 seeds, from 16 observers.

- All were at 577 s, the release time of the radios with old storage. 15 of the 16 observers heard 2 to 11 radios, and had one or two connected neighbors.
- Such a radio lacks about 350 tracks, or nine full frames. The contention phase carries about four full-power frames per cycle, and
  every neighbor's request for the same silent subjects competes for them.
- Meanwhile most of the 33 gossip slots per cycle were idle, because their owners were in another partition.

A release rule can then only choose between old and late. I did not rerun 3b638d0, but it had the same capacity. The number of idle slots grows
with the number of silent subjects, which is the amount of data to move.

### Options

*Behind* is as above. *Hard* seeds are 25 to 27 with a violation or many behind entries in the first two rows. Runs end at 601 to 700 s.
Counts are totals, with seeds in parentheses.

| design | seeds | `ordering` | vanished | behind |
|---|---|---|---|---|
| Before | 5001 to 5060 | 316 (11) | 108 (15) | 978 |
| One query per cycle in the first vacant slots, and replies at once | The same | 16 (2) | 20 (7) | 187 |
| 2 query frames per cycle in random slots, replies in 40% | Hard | 0 | 2 (1) | 33 |
| ... replies in 20% | Hard | 0 | 8 (5) | 36 |
| ... 3.5 query frames, replies in 40% | Hard | 0 | 1 (1) | 11 |
| ... on other seeds | 5181 to 5290 | 0 | 11 (8) | 158 |
| ... with the limits below, pausing from 3% of revived subjects | Hard | 0 | 6 (4) | 98 |
| ... from 6%, with a fixed probability per slot | Hard | 0 | 16 (3) | 40 |
| ... only if half of the roster is silent | Hard | 1 (1) | 15 (2) | 68 |

**The first vacant slots are the worst.** Every restarted radio of the partition chose them, and interference reaches farther than carrier sense.
One neighbor with 10 dB of margin received 1 of 17 such queries.

**Without limits, mass restarts got much worse.** A restarted radio takes every owner that it has not heard yet for silent, and jams the frames that would
correct that. These rows are the ten fault search scenarios that had failed with `ordering` or `vanished`, with four new channel seeds each. They are noisy.

| limits | `ordering` | vanished | `rebuild` | live share |
|---|---|---|---|---|
| Before | 117 (15) | 942 (18) | 8,797 (11) | 0.9982 |
| None | 1,231 (16) | 1,542 (17) | 27,924 (17) | 0.9893 |
| Restarted neighbors share the query probability, and send no full-power reply in a crowd | 333 (15) | 180 (15) | 9,702 (15) | 0.9940 |
| ... and pause while subjects revive | 149 | 952 | 15,161 | 0.9974 |
| ... or instead after a gossip frame in a slot taken for vacant | 400 | 918 | 13,269 | 0.9939 |
| Pause from 6%; no match from unchecked storage under overload | 91 (14) | 280 (15) | 12,982 (11) | 0.9966 |
| ... and a confirmed track outweighs a recent gap | 92 (14) | 271 (15) | 13,448 (11) | 0.9966 |

- **Matches from equally old storage** filled the reply queues after a mass restart. Refusing them always raised the fault search's seeds with vanished entries
  from 6 to 10, because nobody could confirm a dead subject. They are refused only during a backlog after a congestion level.
- **Nearly all remaining late positions** were of subjects whose reports had resumed after the partition, ahead of their base. Eight of them failed the test of
  seed 1. A track that was replied, matched and queried six times is now released despite such a gap. That weakens the rule: `ordering` went from 91 to 92 above.
- **Seeds 7001 to 7100 had one violating seed,** 7065: a radio with 32 neighbors, and radios in a crowd never replied at full power. They now do after a query
  at full power. That seed then passed, but it had failed in only one of seven perturbed runs, and other changes were merged at the same time, so the cause is not proven.
- **I wrongly blamed the vacant slots for `rebuild` misses** on 4 of about 290 seeds. On 80 runs of those seeds with `channel.loss` changed in the fourth digit,
  the old code had 3 such runs and the new code 2, while the runs with `ordering` fell from 36 to 0. Reserving a third of the airtime burst changed nothing.
  Leaving every third slot to its owner gave 3, and raised the behind entries from 66 to 184.
- **Withholding a track while a neighbor's query states a newer one** would have withheld 196 entries on the hard seeds. None of the six observers
  that were behind had heard such a query for its first behind entry. Not applied.
- **A steady neighbor by the count of uplinks with 2 dB,** tried together with the refusal of matches, had more vanished entries. Not applied.
- Not built: version digests in uplinks. They show a difference, but do not move the tracks.
- Rejected: a holder that delays showing a newer position while a neighbor catches up. The scorer would see no violation, and the restarted radio's map would be as old.

### Result

`ridgeline simulate scenarios/faults/overlapping.toml --seed N`:

| code | seeds | seeds with `ordering` | seeds with vanished entries |
|---|---|---|---|
| Before | 5001 to 5100 | 17 | 24 |
| Without full-power replies in a crowd | 7001 to 7100 | 1 | 3, with 7 entries |
| Applied | 8001 to 8100 | 0 | 6, with 9 entries |

A rate of about 1% is compatible with these counts. In the 80 perturbed runs, which end at 601 s, the bytes rose from 510 to 539 per radio per minute.

Five cases of the suite (`reference`, `range-2000`, `lookout-chain`, `blackout`, `roster-100`) have the same figures as before on seed 11.

`ridgeline fuzz --first-seed 130001 --seed-count 10000` gives these numbers of failing seeds. Its failures were used for tuning, and other changes lie between the rows.

| commit | any | `ordering` | `vanished` | `rebuild` | `recovery` | `emergency` |
|---|---|---|---|---|---|---|
| 1747911 | 15 | 6 | 6 | 8 | 5 | 2 |
| d1764fe | 15 | 4: 130306, 135249, 135405, 135701 | 5 | 10 | 6 | 2 |

Causes that remain, traced on intermediate versions:

- **Mass restarts with old storage** (130306, 135249): a newer track reaches single radios, and the queries of their overloaded neighbors go unanswered.
- **A lossy radio** (138864) takes no neighbor for steady, and releases all positions.
- **The holder is out of range** (135701, 138612, 138877). The observer gets its first track of a subject minutes after its catch-up. The holder counts as
  connected through an earlier link of 60 s, and has no scored link when the position is shown.
- **A mesh near collapse loses more:** on scenario 135527, the live share fell from 0.988 to 0.972.

## Slow and full storage

A track that changed during its sync was skipped, so a sync longer than a round showed nothing. The view now
reads the durable version back from storage. A copy in memory would cost a track per subject.

While syncs fail, new reports are shown for the subjects without a stored track. Showing them for all
subjects would let a restart fall back to an older stored position. After a restart nothing can tell such a radio from one that lost its storage, so it gets the same
guarantee: no older position than its neighbors send.

# Requests were undone after the subject lost its storage

**Found by** models working as testers: K1, K2, K3 and K12.

**How it showed.** An older clear replaced an echoed raise (K2). A restored provisional raise undid a clear made after a storage loss (part of K3).

**Cause.** Raises carried no lineage, so only the subject's storage knew that a raise's time was too low, and an empty radio could not learn which raise it cleared.

**Fix.** Every notice carries its lineage. In `join_notices`, a provisional raise takes the clock value of a notice that was issued without
knowledge of it. Letting it win without that value was rejected on paper: the order would have cycles.

The first version had three faults:

| found by | fault | fix |
|---|---|---|
| The fault search, seed 10000177 | A raise that was sent, but lost in a crash before its sync, undid a later clear | A raise is marked as provisional only when its sync ends |
| A model, as tester | A returning observer's long cleared raise undid a clear made after a storage loss | A subject that learns of the loss uses generation 255, which is concurrent with nothing |
| The same | An older raise discarded the provisional one, and its clear then won | The rule covers raises too |

**Tests.** `notice_reconciliation_test.cpp` has a case for each.

**Cost.** 6 bytes in each notice of a subject that has made a provisional raise. Generation 255 lost raises, and
[a time bound replaced it](old-provisional-raise-returns.md).

## What is open

`expected_flag_failure_test.cpp` shows each case. In each row, all radios have the same state in both histories, so no rule is right in both.

| case | what the radios hold | the other history |
|---|---|---|
| K1: the only copy of a synced raise is destroyed | Nothing. The sender shows `none`, and has never shown `echoed` | There was no request |
| All holders of an echoed raise are killed during slow syncs (found by a model, as tester) | Nothing: no write has reached a disk | There was no request |
| K12: an isolated radio with restored storage shows its old flag | A stored raise, which is `pending` or `sent`, never `echoed` | No request followed the backup. Even a radio that detected the restore could not tell |
| A raise and a clear with empty storage, no time and no neighbor, then a restart; or a clear that only a radio without time and notices echoed | A provisional clear, and a raise with a later time and another root | The clear is a restored copy from before a storage loss and the raise |
| A raise returns from a holder that never had a time | A provisional raise without a bound, and a clear with another root | The raise followed the clear and a storage loss |
| A clear under a shared time that was ahead, a storage loss, a raise | A raise, and a clear with a later time, on radios that know of no correction | The clear followed the raise |
| A restored copy lacks the provisional raises of two boots, and the subject dies after another. [Write errors alone](raise-lost-after-slow-or-failed-syncs.md) no longer cause this | A provisional raise, and a clear whose series began at a higher generation | The clear was made two boots after the raise |

The opposite choice loses an emergency in rows 3 to 5, and undoes clears with intact storage in the last two. Those two depend on the
format: a lineage in every raise, and a list of all ancestors in every clear, would settle them. The first cost 58% more control bytes, and
the second has no bound, while a flag frame has 32 bytes and no spare field. Neither was built.

In the first two rows, a stricter acknowledgement would remove the word but not the loss, and the contract lets either a sync or an echo acknowledge.

## Failed attempts for the lost raises

Each attempt made its expected failure pass, and broke the other history. The counts are undone clears in 4,000 random histories, against 184 for the version that they were applied to, which had
[stored lineages](clear-undone-by-known-raise.md).

| lost raise | attempt | result |
|---|---|---|
| After a restore, or with a lineage from a stale radio | Draw a new root unless the lineage is from the original storage | 206, and `ClearOnAFullDiskEndsTheFirstProvisionalRaiseOfAnEarlierBoot` fails. A restored disk image cannot be detected at all |
| Absorbed by an older merged raise | The merge takes the lineage of the unmarked raise | 200, and the raise is lost if the merge is the later one: `MergeOfTheLatestRaiseSurvivesAStaleRaiseAndTheClearOfThatOnesMerge`. An observer cannot tell which is later, and a notice holds one lineage |
| A clear under a time that was ahead | A radio with a verified clock keeps a raise against a clear from its future | A clear with all storage intact is ignored for as long as the error is large: `ClearWhoseTimeWasAheadEndsAnEarlierRaise` |

A radio that knows a raise only from a track holds no version or lineage. A clear without a verified time can precede that track in
clock value and still be the later request, so its state is the same in both orders. [Removing the track's bit](bitmap-raise-lost-to-older-clear.md) failed.

## Seeds of the fault search

These are the 14 `emergency` failures among seeds 30000001 to 30010000 at commit 6805f4c. The first seven were traced notice by notice, after `--minimize`.

| seed | trace |
|---|---|
| 30007789 | [Fixed](reissued-clear-waited-for-sync.md) |
| 30006131, 30000128 | K1: every copy of the last raise is destroyed. An earlier raise of that subject reappears for a moment, so the scorer expects the flag again |
| 30005125 | Row 5: a radio that crashed before its first fix returns with the raise. The subject supersedes it within seconds |
| 30004997, 30007102 | Row 4: the subject clears with empty storage and no time, and supersedes an early version of its raise. An observer gets that clear, then the raise's final version, and seconds later the next clear (`OlderRaiseNeverFollowsAClearWithoutStorageAndTime`) |
| 30007649 | Row 5: all radios lose a provisional raise, the subject clears, and its restored storage has the raise without a bound (`RestoredProvisionalRaiseYieldsToAClearAfterAllCopiesWereLost`) |
| 30007048 | [A late clear among 333 requests](flag-repair-was-slow.md) |
| 30000426, 30001259, 30003828, 30005437, 30006324, 30006987 | All of 197 to 327 radios make a request at once, and 3 to 273 entries are late. Only their faults and first violations were read |

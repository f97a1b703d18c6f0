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

**Cost.** 6 bytes in each notice of a subject that has made a provisional raise. If a subject loses its storage and makes requests before it
learns of that raise, an observer that still holds the raise brings the flag back. 81be83c let that clear win, and so lost the raise of K2.

## What is open

| case | what the radios hold | the other history with the same state |
|---|---|---|
| K1: the only copy of a synced raise is destroyed | Nothing; the sender shows `none` | There was no request |
| K3: a clear made without storage, time and neighbors, then a restart | A provisional clear, and a raise with a later time | The clear is a restored copy from before the raise |
| K12: an isolated radio with old storage shows its old flag | A stored raise | The storage is current |
| A raise follows several unsynced ones, and its subject dies | A provisional raise, and a clear of a higher generation | The clear was made in a later boot |

The opposite choice loses an emergency in the second and third rows. In the last it would undo clears with intact storage; a list of ancestors in
each notice could settle it, and was not tried. `expected_flag_failure_test.cpp` shows all four.

# Without GNSS time, an echoed clear was undone by a raise that its subject had seen

**Found by** a model, as tester, on real processes. The two cases were regressions of [the limit on a series' claim](raise-lost-after-slow-or-failed-syncs.md)
and of [the merge mark](merged-clear-yielded-to-own-raise.md).

**Symptom.** The subject cleared its flag and restarted. A radio that had been off brought the flag back to all maps.

## On a full disk: fixed for the first raise

**Cause.** Without a synced notice, a series claimed no earlier generation at all.

**Fix.** It claims generation 1, which only the raise that draws the root can have. That does not apply to a root with the merge mark.

**Test.** `ClearOnAFullDiskEndsTheFirstProvisionalRaiseOfAnEarlierBoot`, which failed before with both protocols.

**Cost.** None.

**Open** for later raises (`ClearOnAFullDiskEndsALaterProvisionalRaiseOfAnEarlierBoot`). The radios hold a raise of generation 2 and a clear of generation 3 from
another series, and the subject has no storage. They hold the same if the raise is the last request, and its boot got generation 1 from a radio that had missed the others. So the raise wins.

## After a merge: open

**Cause.** A notice holds one lineage. The subject has superseded a merge with another one, and forgets that in its restart
(`ClearEndsAMergeThatOtherRadiosMadeWhileTheSubjectWasOff`).

**Failed attempt.** The subject stored the last three lineages that it had superseded, and reissued its stored clear when one returned. That passed the test and
the tester's script. In 4,000 random histories with storage faults, partitions and little or no GNSS time, undone clears fell from 213 to 184. But it lost raises in two ways, and was reverted:

| the returning raise also stands for | test |
|---|---|
| A later raise with a verified time on a full disk, whose clock value it has taken. A model, as tester, found this too | `StoredClearDoesNotEndAMergeThatReplacedALaterRaise` |
| A later raise of a boot without its storage, which the merge has absorbed without a change | `RaiseOfABootWithoutStorageSurvivesAMergeThatTheSubjectHadCleared` |

A comparison of the clock values repairs the first. In the second, the subject has the same storage and receives the same merge as in the bug, so nothing that it stores
can separate them, and the raise wins. Remembering only lineages without the mark left 203 undone clears, and this bug.

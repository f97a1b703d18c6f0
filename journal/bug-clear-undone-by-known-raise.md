# Without GNSS time, an echoed clear was undone by a raise that its subject had seen

**Found by** a model, as tester, on real processes. Both cases were regressions of [the merge mark](bug-merged-clear-yielded-to-own-raise.md) and of
[the limit on a series' claim](bug-raise-lost-after-slow-or-failed-syncs.md).

**Symptom.** The subject cleared its flag and restarted. A radio that had been off brought the flag back to all maps.

| cause | fix | test that failed before |
|---|---|---|
| A notice holds one lineage. The subject had superseded a merge with another one, and forgot that in the restart | It stores the last three lineages that it has superseded, and reissues its clear when one returns | `ClearEndsAMergeThatOtherRadiosMadeWhileTheSubjectWasOff` |
| On a full disk, a series claimed no generation at all | It claims generation 1, which only the raise that draws the root can have | `ClearOnAFullDiskEndsTheFirstProvisionalRaiseOfAnEarlierBoot` |

The stored lineages cover only their own series, and are dropped when the subject adopts a notice from the mesh. So they end no later raise
(`StoredAncestorsDoNotEndALaterRaiseWithTheirRoot`). The first version also ended an ancestor with a higher clock value than the stored clear, and with it a later raise
that this ancestor had replaced (`StoredAncestorsDoNotEndAMergeThatReplacedALaterRaise`, found by reading). In 4,000 random histories of one subject with storage faults, partitions and little or no GNSS time,
undone clears fell from 219 to 184. Neither version lost a raise.

**Cost.** One more stored record, in space that was unused, and about 60 bytes of RAM. In the first case the flag shows again until the subject has heard the raise.

**Open.** In each row, all running radios have the same state in both histories, so the raise wins.

| expected failure | what the radios hold | the other history |
|---|---|---|
| `ClearOfADeadRadioEndsAMergeThatOtherRadiosMade` | A clear and a merge with different roots | The clear ended another merge. Two storage losses and two raises followed |
| `ClearOnAFullDiskEndsALaterProvisionalRaiseOfAnEarlierBoot` | A raise of generation 2, a clear of generation 3 from another series, and no storage | The raise is the last request. Its boot got generation 1 from a radio that had missed the others |

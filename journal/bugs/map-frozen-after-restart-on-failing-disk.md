# The map stayed frozen after a restart on a failing disk

Found by a model, in a review of the changed tests. A regression from [position-moved-back-on-failing-disk.md](position-moved-back-on-failing-disk.md).

**Symptom.** After a restart on a full, failing or hanging disk, nobody with a stored track became live. With a backup or an interrupted
sync, moving people were `unknown`.

**Cause.** No unsynced track could replace a stored one, since the next boot would have shown the older one again.

**Fix.** The radio first tells the next boot. The outdated marker is the name of an empty file, which needs no free block and no sync of the state,
and is written by its own thread. It holds a commit number and a time. A boot treats the tracks that it selects as lost. A later write has a
higher commit number, so the marker never has to be removed.

**Test.** `StorageFaultTest.MapIsLiveAfterARestartOnAFullDisk`, `SecondRestartAfter*`, `*Marker*`, `PowerLossAfterAnInterruptedSync*`, and
`test_stored_subject_becomes_live_after_a_restart_on_a_full_disk`. `NoEntryVanishes*`, `InterruptedSyncHidesNoTrack*` and `OldStorageTest` again have
their form of 013f003, and no radio is exempt from `rebuild`.

**Cost.** After a second restart, a subject whose shown track was lost is `unknown` until a neighbor supplies one.
That neighbor's track may be older, as after any storage loss. A marker that a power loss removes is such a loss too.

**Regression,** found by a model, as tester. A selected track that nothing had superseded was never written again, so its subject vanished at a later restart,
although the disk had been repaired. The first successful sync now rewrites all stored tracks (`RepairedDiskKeepsATrackThatNothingSuperseded`).

**Still open: a disk that accepts no marker** (`ExpectedFailureStorageTest`). Take two histories with the same stored track. In A, the radio
runs on a read-only disk for ten minutes and shows newer positions. In B, it is off. Both then boot at the same time, with a working disk and no neighbor.
They read the same bytes, samples and frames, so they show the same. B must show the stored track, or a missing person vanishes. In A, that is a
position that moves back. So A must not have shown the newer ones, and only in this case are they withheld.

**Rejected.** Withholding all stored tracks after a long gap hides missing people in B. A marker in memory, such as `/run`, is lost in the reboot that repairs a read-only disk.

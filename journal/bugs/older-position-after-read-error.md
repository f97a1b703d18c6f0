# After a boot with a read error, the next boot showed an older position

Found by a model, as tester of storage.

**Symptom.** The read of `state.bin` fails with EIO at one boot. The radio runs without storage, and shows a neighbor live with a fix of 230 s.
After a restart with a working disk and no neighbor, it shows that person's stored fix of 110 s. Both protocols are affected.

**Cause.** `StateStore` keeps the unread file, and reads as empty. `MapView::release_superseded_records` then finds no superseded record,
and so stores no outdated marker. The next boot treats the file like a restored backup, whose tracks it shows if no neighbor has newer ones.

**Fix.** While the store has no readable file, it writes each subject's shown fix time to `shown-fixes-ID.json` before the map shows the track. A later boot treats a stored
track with an earlier fix as lost. A missing person, whose fix is the same, keeps the stored track. This also covers a disk that is mounted late.

**Test.** `StorageFaultTest.RestartAfterABootWithAReadErrorShowsNoOlderPosition`, `StateStoreFaultTest.FixTimeThatIsShownAfterAReadErrorReachesTheNextProcess`.

**Cost.** In such a boot, each subject's first fix is a second later. After the next restart, people who moved meanwhile are `unknown` until a neighbor supplies them.

**Regression,** found by a model, as tester. Tracks that the catch-up still withheld were recorded too. Their times are now recorded within two seconds after
their release (`BootWithAReadErrorDiscardsNoTrackThatItHasNotShown`). Waiting for that made them 25 s late if syncs failed slowly (`SyncsThatFailSlowlyDelayNoLastKnownPosition`).

A key change that ended a lockout moved the stored tracks back, but not these times, which then discarded them. Each key now has its own file, and the conversion applies
that of the previous key (`KeyChangeAppliesTheShownFixTimesOnce`).

**Rejected.** An outdated marker for all records of the file would also discard the positions of missing people, after a single read error.

**Still open: a disk that accepts no write either** (`ExpectedFailureStorageTest.RestartAfterAnUnreadable*`). The next boot cannot tell that boot from a radio that was off
([the argument](map-frozen-after-restart-on-failing-disk.md)). Since the radio does not know whose tracks are stored, only an empty map would be safe,
on every radio with a dead disk. It shows the live map instead.

**Still open: a crash in the two seconds after a release** (`ExpectedFailureFailedSyncTest.CrashAtARelease*`). Both orders of release and recording were built; the other one caused the lateness above.

**Open regression,** found by a model, as tester. The file of shown fix times outlives a deleted `state.bin`. If its times were ahead, later starts discard correct positions up to those times
(`ShownFixTimesEndWithADeletedState`). Removing it with the state was not tried: a state that is copied back could then show an older position, which is worse.

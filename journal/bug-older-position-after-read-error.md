# After a boot with a read error, the next boot shows an older position

Open. Found by a model, as tester of storage.

**Symptom.** The read of `state.bin` fails with EIO at one boot. The radio runs without storage, and shows a neighbor live with a fix of 230 s.
After a restart with a working disk and no neighbor, it shows that person's stored fix of 110 s. Both protocols are affected.

**Cause.** `StateStore` keeps the unread file, and reads as empty. `MapView::release_superseded_records` then finds no superseded record,
and so stores no outdated marker. The next boot treats the file like a restored backup, whose tracks it shows if no neighbor has newer ones.

**Fix.** None was attempted. Left to try: tell the core that its storage was unreadable, and store a marker that selects all records of the file
before the first track is shown. The marker's commit number is unknown in that boot, so the next one has to bound it. People who were already silent
would then be `unknown` until a neighbor supplies them.

**Test.** `ExpectedFailureStorageTest.RestartAfterABootWithAReadErrorShowsNoOlderPosition`. It models the read error as empty storage whose syncs
fail, so a fix that extends `Platform` must also report the error there.

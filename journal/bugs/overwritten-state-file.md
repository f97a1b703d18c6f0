# An overwritten or unmounted state file lost acknowledged requests

Found by a model, as tester of the operator's tools. A model found the second case by reading.

**Symptom.** After `cp` onto the file of a running radio, syncs wrote only their own pages. A raise was acknowledged, and the next start
found a corrupt header. If `state.bin` was a symbolic link to a disk that was not mounted, the radio replaced the link, and so orphaned its state.

**Cause.** A sync compared only the inode. `weakly_canonical` does not follow a link to a missing file.

**Fix.** A sync also compares size and modification time, and writes the whole file after a change. Links are followed in any case, and
a file that appears after the start is never replaced.

**Test.** `StateStoreFaultTest.SyncRestoresAFileThatWasOverwrittenInPlace` and `LinkToAnUnmountedFile*`.

**Cost.** Three more `stat` calls per sync.

**Leads that were no bugs.** A deleted directory is written again, and one that was replaced with another state fails the sync
(`SyncFailsInADirectoryThatWasReplacedWithAnotherState`). An upgrade keeps a link. A state file with mode 0644 becomes 0600 at the first sync.

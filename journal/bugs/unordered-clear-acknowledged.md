# A clear was acknowledged although a restart would undo it

**Found by** a model, as tester (K3).

**Symptom.** A clear made with empty storage, no time and no neighbor was acknowledged by its sync. After a restart, the older raise won on all maps.

**Cause.** Such a clear has the least clock value. Letting it win would lose a later raise whenever storage is restored.

**Fix.** A sync does not acknowledge it, before or after a restart. An echo does, or the sync of a version with a time. The clear can still be lost, but the
sender is told so. The original script therefore ends at its precondition, "the clear was not synced".

**Test.** `ClearWithoutStorageAndTimeIsAcknowledgedOnlyByAnEcho`, which fails on 013f003.

**Cost.** None for a radio that shows a flag. A clear after a raise of the same kind is still acknowledged by its sync, because otherwise a lone
radio could never remove its flag from its own map. [That case is open](flags-after-storage-loss.md#what-is-open).

# An older clear replaced a provisional raise after storage faults

**Found by** models: the first two causes by reading, the third by the test for the first.

**Symptom.** A raise without a time was echoed, and its subject died. An older clear then removed it from all maps.

| cause | fix | test |
|---|---|---|
| Write errors lost several raises of one boot, so their clear had a higher generation than the next raise | A series states its first generation, and only that is compared across boots | `ProvisionalRaiseReplacesTheClearOfSeveralUnsyncedRaises` |
| After a storage loss, generation 255 marked a clear as later than all raises, even those after a second loss | The mark is gone. [The time bound](old-provisional-raise-returns.md) retires old raises | `ProvisionalRaiseReplacesAClearFromBetweenTwoStorageLosses` |
| If no sync had succeeded since the boot, or one hung, the raise was never marked as provisional | A failed or overdue sync marks it too | `ProvisionalRaiseReplacesAnOlderClearWhileSyncsFailOrHang` |

All three tests fail on 013f003 with both protocols.

**Cost.** A series has 16 random bits instead of 24. Without GNSS time, an old raise can now return after a storage loss even if the subject had learned of
the loss. That history cannot be told from the second row's, so the raise wins.

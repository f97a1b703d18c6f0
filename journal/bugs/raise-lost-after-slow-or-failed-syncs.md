# An older clear replaced a provisional raise after slow or failed syncs

**Found by** models, by reading. Both cases were expected failures.

**Symptom.** A raise without GNSS time was acknowledged, its subject died, and an older clear removed it from all maps.

| cause | fix | test |
|---|---|---|
| With write errors in two boots, the second boot took its generation from the mesh. Its clear claimed to follow all lower generations, which a third boot issued again | A series claims only the generations that are synced | `ProvisionalRaiseReplacesAClearOfTwoBootsThatStorageMissed` |
| After a sync of over 0.1 s, the marked raise was announced only 1 to 2.6 s after its acknowledgement | The sync is polled every 0.1 s, and the raise is announced when it ends | `FirstAnnouncementReplacesAnOlderClearDespiteASlowSync` |
| An echo acknowledged a raise whose sync was still running, and which any older clear would replace | That echo acknowledges nothing | `EchoDuringASlowSyncAcknowledgesOnlyARaiseThatReplacesAnOlderClear` |

All three tests failed before, with both protocols.

**Cost.** A raise that storage missed can return after the clear of a later boot that also had write errors. If a sync hangs, a raise without a time is acknowledged
up to 3 s later. A slow sync adds one flag frame.

# A restart undid a clear that the radio had already reissued

**Found by** the fault search, seed 30007789.

**Symptom.** A raise was sent, and lost in a crash before its sync. The next boot cleared the flag, heard the raise and crashed 0.15 s later. The flag stayed on all maps.

**Cause.** The radio reissued the clear above the raise, but stored that only at its next tick, up to 1 s later.

**Fix.** A frame that changes the own notice starts a commit at once, as a request does.

**Test.** `ReissuedClearIsSyncedWithoutWaitingForTheNextTick`, which failed before with both protocols.

**Cost.** One more sync for each reissue.

# With `slotted`, a radio without storage gets old clears late

**Found by** a model, as tester, in one run of 400 processes. It ended with that protocol.

**Symptom.** Over two minutes after a restart with old storage, three observers showed long cleared raises for 1 to 5 s, when other radios returned with backups.

**Cause.** A missing notice and a clear have the same flag, so table frames repair that difference as a version: 16 notices a round. Among 120 near radios with `slotted`, an empty
radio lacked 98 to 103 of 119 clears after 120 s. With the default protocol it lacked none.

**Failed attempts.** Comparing again after each frame with new subjects left 98 to 103 missing, because the radio sent its own 16 notices instead of its hashes.
Also withholding those left the same: it then sent no table frame, probably because its neighbors' comparisons postponed its own.

**Test.** `RadioWithEmptyStorageGets100ClearsWithin120Seconds`.

# A stored track stayed unknown after a boot into a lockout

Found by a model, as tester of the time reservation.

**Symptom.** After a restart across a correction of 40 s, a silent person was still `unknown` 288 s later.

**Cause.** The track's wrong time lay after the boot, so the catch-up took it for a new report.

**Fix.** Only a report after all stored ones counts as confirmed since the boot.

**Test.** `TimeReuseTest.StoredTrackWithATimeAfterTheBootIsRecovered`.

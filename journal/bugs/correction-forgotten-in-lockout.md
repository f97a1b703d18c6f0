# A stop during a lockout understated ages

Found by a model, as tester (position 10).

**Symptom.** A radio that stopped 50 s after a correction of 60 s later showed an age of 144.5 s for a report of
204.5 s.

**Cause.** The step was stored only when the lockout ended.

**Fix.** `GnssClock::update_record` includes the step that the receiver states, from its second sample and also in
the lockout of a boot, and drops it if the receiver returns to the old time.

**Test.** `TimeReuseTest.StopDuringTheLockoutUnderstatesNoAge`.

**Cost.** A radio that stops while its receiver is wrongly behind overstates its stored ages by that error.

**Regression.** A model, as tester, found that two wrong samples before an outage stayed stored as a step. Fewer than
five now expire after 5 s (`TwoOldSamplesBeforeAnOutageAreNotStoredAsACorrection`).

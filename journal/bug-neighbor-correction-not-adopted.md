# A radio does not adopt a time correction that its neighbor made

Open. Found by a model, as tester, with both protocols.

**Symptom.** A radio stops with a time that is 18 s ahead, and restarts with the correct time beside a neighbor that
made the correction. It shows an age of 145.5 s for a stored report that is at least 162.4 s old, and can forward it.

**Cause,** from reading the code. `GnssClock::adopt_step` requires that `stored_time_us_` precedes the step. That is
false if the radio used the wrong time after the neighbor's step, or ran and restarted again before the first correction
frame. Also, only `verify` sets `shared_step_`, so a neighbor that steps alone and restarts never sends its step.

**Test.** `ExpectedFailureClockTest.StopAfterTheCorrectionOfANeighborUnderstatesNoAge` shows the first trigger.

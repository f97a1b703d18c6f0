# A radio does not adopt a time correction that its neighbor made

Found by a model, as tester, with both protocols.

**Symptom.** A radio stops with a time that is 18 s ahead, and restarts with the correct time beside a neighbor that
made the correction. It shows an age of 145.5 s for a stored report that is at least 162.4 s old, and can forward it.

**Cause.** `GnssClock::adopt_step` requires that `stored_time_us_` precedes the step. That is
false if the radio used the wrong time after the neighbor's step, or ran and restarted again before the first correction
frame. Also, only `verify` sets `shared_step_`, so a neighbor that steps alone and restarts never sends its step.

A track that a neighbor had forwarded before it knew of the error was not corrected either.

**Fix.** The time of a correction proves nothing about another radio's clock, so correction frames state only its size. It applies to
every track that has been in any radio's storage or has passed a clock step. The size to send is stored by itself, with a pending step.

**Test.** `TimeReuseTest.StopAfterTheCorrectionOfANeighbor*`, `SecondBootAfterAMissedCorrection*`, `NeighborThatCorrectedAlone*` and
`TrackThatWasForwardedBeforeTheErrorWasKnown*`.

**Cost.** After a correction, last known positions in range of a radio that made it are overstated by its size, also correct ones.

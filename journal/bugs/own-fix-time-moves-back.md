# The correction of an unverified clock moves the own entry's fix time back

Fixed for errors of up to 40 s. Found by a model, in 6 of 4,000 random `TestMesh` runs with time corrections and restarts.

**Symptom.** A radio's GNSS time is 40 s ahead, and no other radio shares the error. After the correction, the `fix_time_s` of its own entry
decreases by 15 s, with both protocols. The new fix is the more recent one, but a client that orders fixes by time takes it for older.

**Cause.** `GnssClock::update` records a sample's time as used only if a frame has verified the clock. An unverified clock therefore steps back
without a lockout, although the own entry already shows a fix with a later time.

**Fix.** The own entry keeps its fix until the corrected clock has passed that time, and the radio then starts a new chain, since a person
at rest would only confirm the earlier fix. Reports to other radios do not wait.

**Test.** `TimeReuseTest.CorrectionOfAnUnverifiedClockMovesNoOwnFixTimeBack`.

**Cost.** One anchor. The own entry's age and radius grow for the size of the error.

**Still open: an error after which the entry would turn stale.** Each sample of the next E seconds has an earlier time than the shown fix, so the
entry is either ordered or live ([the same argument](lockout-after-shared-time.md)). Keeping it for any error was built, and failed
`OwnEntryKeepsItsAgeAcrossClockSteps`: after an error of 600 s, a person's own position, from which the page measures all distances, was stale for
minutes. The radio shows the more recent position instead (`ExpectedFailureClockTest.LargeCorrectionOfAnUnverifiedClockMovesNoOwnFixTimeBack`).

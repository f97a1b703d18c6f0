# A radio stops forwarding stored tracks whose times are correct

Open. Found by a model, as tester, with both protocols. A regression from the fix in
[bug-correction-missed-while-off.md](bug-correction-missed-while-off.md).

**Symptom.** A radio restarts. Its first two samples are 18 s ahead, or other radios later correct their own time. A
neighbor that then starts with empty storage shows a silent person as `unknown`, while the radio shows `recovered`.

**Cause,** from reading the code. `GnssClock::find_step` and `adopt_step` apply the step to all stored tracks, and
`has_sendable_track` then withholds them permanently. Correction frames never end, so they affect every radio in range
whose last boot precedes a correction.

**Test.** `ExpectedFailureClockTest.StoredTrackIsForwardedAfterATimeErrorAtABoot` shows the first trigger.

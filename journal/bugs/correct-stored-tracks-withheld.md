# A radio stops forwarding stored tracks whose times are correct

Found by a model, as tester, with both protocols. A regression from the fix in
[correction-missed-while-off.md](correction-missed-while-off.md).

**Symptom.** A radio restarts. Its first two samples are 18 s ahead, or other radios later correct their own time. A
neighbor that then starts with empty storage shows a silent person as `unknown`, while the radio shows `recovered`.

**Cause.** `GnssClock::find_step` and `adopt_step` apply the step to all stored tracks, and
`has_sendable_track` then withholds them permanently. Correction frames never end, so they affect every radio in range
whose last boot precedes a correction.

**Fix.** A track has a time error level, which is stored and sent with it, and which each age includes. So it can be forwarded. The level uses
an escape value, and other anchors keep their bits. Such a track is no base for steps, and does not replace one without a level
and with a time that may be later.

**Test.** `TimeReuseTest.StoredTrackIsForwardedAfterATimeErrorAtABoot` and `TrackFromBeforeACorrectionIsForwardedWithItsTrueAge`.

**Regression.** A model, as tester, found that a `slotted` witness confirmed a range without such a track while it was under 60 s old.
Queries now get it at any age (`RadioThatRestartsEmptyAtACorrectionGetsTheLastKnownPosition`).

**Cost.** State version 3. About 3 bytes per such anchor. The error is rounded up, from 18 to 20 s.

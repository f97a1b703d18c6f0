# A sample that was counted for the next second had too low an age

Found by a model, as tester (position 12).

**Symptom.** An entry was live with an age of 59.5 s at a true age of 60.3 s.

**Cause.** The shift was added to the accuracy, but not to the age.

**Fix.** Where `gnss.latency_ms` is above 0, as it is with gpsd, ages include 1 s. An observer cannot tell which
samples were shifted.

**Cost.** Such entries turn stale 1 s earlier.

**Replaced.** Reports now state their [sample's lag](../sample-lag.md), so no sample counts for a later second, and ages include no allowance
(`GpsdConversionTest.ReportThatIsLateForItsSecondNeverGetsALaterTime`).

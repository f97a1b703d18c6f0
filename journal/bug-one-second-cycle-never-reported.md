# Radios with a cycle of 1 s never reported

Found by a model, as tester (position 14).

**Symptom.** With gpsd's latency of 1 s, all entries stayed `unknown`.

**Cause.** The next cycle's sample replaced the one that waited for its slot.

**Fix.** The node keeps the samples of four cycles.

**Test.** `OwnReportTest.SampleOfTheNextCycleDoesNotReplaceAnUnsentOne`.

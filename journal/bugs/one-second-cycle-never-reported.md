# Radios with a cycle of 1 s never reported

Found by a model, as tester (position 14).

**Symptom.** With gpsd's latency of 1 s, all entries stayed `unknown`.

**Cause.** The next cycle's sample replaced the one that waited for its slot.

**Fix.** The node keeps the samples of four cycles.

**Test.** `OwnReportTest.SampleOfTheNextCycleDoesNotReplaceAnUnsentOne`.

**Second cause,** found by a model that repeated the script: it failed in 3 of 10 runs with the default protocol. The planner took the cycle in progress from
GNSS time alone. With a latency of a whole cycle, it skipped the cycle whose slots were just starting, and so about a third of the reports.
`Schedule::get_cycle` now subtracts the latency (`OwnReportTest.LatencyOfAWholeCycleSkipsNoReport`).

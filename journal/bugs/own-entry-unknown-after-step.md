# A radio's own entry became unknown at a clock step

Found by a model, as tester (position 13).

**Symptom.** After a correction of 3 s, the own entry was `unknown` until the next report.

**Cause.** The step reset the shown entry together with the chain of reports.

**Fix.** Only the chain restarts. The entry ages by the clock under which it was made.

**Test.** `TimeReuseTest.OwnEntryKeepsItsAgeAcrossClockSteps`.

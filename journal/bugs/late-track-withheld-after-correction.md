# A late track stayed withheld after a time correction

Found by a model, as tester of recovery. A regression from the time error levels.

**Symptom.** A restarted radio received a silent person's last position after its catch-up, and never showed it.

**Cause.** The track arrived with a time after the boot, so the catch-up ignored it. Its level rose before its sync, so it was no fix either.

**Fix.** An anchor gets the known error when it is merged. A track that arrived as a fix keeps its level until it is shown.

**Test.** `TimeReuseTest.LateTrackFromJustAfterTheBootIsShownAfterACorrection`.

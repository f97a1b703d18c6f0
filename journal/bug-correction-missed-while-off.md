# A radio that missed a time correction understated ages

Found by a model, as tester (K8, and a later find).

**Symptom.** A radio was off while its neighbors corrected an error of 40 s, and then showed its stored reports 40 s
too young. So did one whose receiver corrected the error after a boot, before the first frame.

**Cause.** Only a step from a time that was verified in the same boot counted.

**Fix.** A backward step before the first frame counts for the stored tracks. Radios that have made a verified step
repeat it in correction frames, also after a restart, and a radio adds it to the tracks that it stored before.

**Test.** `TimeReuseTest.RadioThatWasOffLearnsTheCorrectionFromARestartedNeighbor` and
`CorrectionBeforeTheFirstFrameOfABootUnderstatesNoAge`.

**Cost.** After a correction, 27 bytes every 12 to 20 s per neighborhood. A restarted radio whose earlier time was
right overstates its stored ages by the step.

**Still open.** If no radio in range saw the correction, storage, samples and frames equal those of a history
without an error, so no fix exists.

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

**Second fix.** With no such neighbor, the host's wall clock is the only witness. The radio stores its difference from GNSS time, and a boot treats a drop of
over 1.5 s as a step (`WallClockRevealsACorrectionWhileAllRadiosAreOff`). A wall clock that is set forward between two boots overstates the stored ages.
For forwarded tracks see [stored-track-forwarded-as-live.md](stored-track-forwarded-as-live.md).

**Still open.** Take a host whose clock stops or is reset while it is off, and no neighbor that saw the correction. A stop at true time 75 s under an error
of 40 s, and one at 115 s without an error, leave the same storage, and the same samples and frames follow. The age is right in the second
history, so it is 40 s too low in the first. Only ages from the incident's start would cover both (`ExpectedFailureClockTest.CorrectionWhileAllRadiosAreOff*`).

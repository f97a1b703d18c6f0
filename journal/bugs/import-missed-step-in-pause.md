# `import` missed a clock step in a pause, in a long interval, or near `--since`

- **Found by:** A model, as tester.
- **Symptom:** After a step of -1 h during a pause of 40 minutes, 239 correct points were dropped as outliers, and a walker drove 4.3 km.
  The same followed a `--since` or `--until` within the repeated hour. A step in an interval of 20 s between intervals of 4 s swapped the halves
  of a walk. None had an `ambiguous:` line.
- **Cause:** Two places at once counted only if they were twice as far apart as the two ends of the step. Those ends had to be as close as
  their neighbors. The points were cropped by their recorded times, which removed one side of the step.
- **Fix:** Parts that are over 110 m apart for most of their common time have a step, whatever their ends. The shift includes the time to
  cross the distance between the ends. Within a segment, ends within a minute's movement count as continuous. Any other file whose positions
  fit its order better than its times gets an `ambiguous:` line. Cropping uses the repaired times.
- **Test:** `KeepsAPauseOfTheLoggerDuringWhichItsClockStepsBack`, `FindsAClockStepInAnIntervalThatIsLongerThanItsNeighbors`,
  `NamesAPossibleClockStepInAPauseIfTheTimesCanBeRight` and `SinceAndUntilApplyToTheShiftedTimes` in `ImportTimes`.
- **Cost:** The length of the pause is an estimate, which the output states; it ends at a step of the next whole hour. Of 2,500 random damaged tracks, 15 instead of 19 differ from
  the true track; 11 of them because wrong first times of a drive are extrapolated at walking speed.
- **Follow-up:** Another model found five regressions of the first fix. Outliers or a drive at an exact step got a pause; the junction now skips
  outliers, and a running logger gets none. Two loggers with clocks 120 s apart, and two days in reverse order, were shifted; the ends must now be
  within twice the simultaneous distance, and a long interval needs a step of whole half hours. A step on another day shifted the selected one; a
  side without a point in the window no longer sets the clock. The tests are `AssumesNoPauseForOutliersOrADriveAtAClockStep`,
  `ShiftsNeitherASecondLoggerWithAnOffsetNorAReversedRoundTrip` and `AWindowOnOneSideOfAClockStepKeepsItsTimes`.
- **Comparison:** On 2,400 random files with steps, pauses, unsorted parts and second loggers, 71 tracks are closer to the truth than before the fixes, and 1 is farther.

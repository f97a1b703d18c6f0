# `import` dropped distinct points after a backward step of the clock

- **Found by:** A model, as tester.
- **Symptom:** At the end of daylight saving time, 3,600 points were dropped as "duplicates", and the walker then drove
  3 km.
- **Cause:** Points were sorted and compared by time alone.
- **Fix:** A step is recognized where the later part starts at the end of the earlier one, and the two are apart at
  equal times. The shorter part is shifted, and the output says so. The file does not tell which part has the true time.
  A step while the person stands still is not recognized, and loses only points at that place.
- **Test:** `ImportTimes.KeepsEveryPointAcrossABackwardStepOfTheClock`.
- **Cost:** None.
- **Follow-up:** Another model found that the first fix shifted correct times if the clock later recovered. A forward step of
  equal size now limits the shift to the points between the two (`KeepsTheTimesAroundATemporaryClockError`).
- **Follow-up:** A third model found that an ordinary gap then counted as that forward step. The position must not advance across
  it (`TakesNoGapOrOtherPauseForAForwardClockStep`). See also [long errors](import-shifted-correct-times.md) and
  [large steps](import-swapped-parts-after-clock-step.md).

# `import` shifted correct times around a long clock error, and dropped the points of a short one

- **Found by:** A model, as tester. Another found the short case.
- **Symptom:** With a clock that was 100 s off for 400 of 800 points, up to 785 rows were 140 m off. With 30 such points, all 30 were dropped.
- **Cause:** A forward step cancelled a backward one only if few points lay between them. Points within the gap that a short error
  leaves counted as agreeing with the other part, so no step was recognized.
- **Fix:** Two steps that cancel are one error, however far apart. Points in a gap do not count. A lasting step plus a pause of the logger
  gives the very same points, so no rule is right for both; one cause is likelier than two of equal size, and either choice
  is off by at most the step. The output calls each step ambiguous, names both causes, and lists the shifted points.
- **Rejected:** Refusing such files. The error is bounded and reported, and a user could only guess as well.
- **Test:** `KeepsTheTimesAroundATemporaryClockError`, `NamesBothCausesOfStepsThatCancelAndTheShiftedPoints` and
  `KeepsEveryPointOfAShortClockErrorThatEndsInAGap` in `ImportTimes`. The earlier test of a distant pause of the step's length
  demanded the opposite result for the same points as the first of these; it is now `ExpectedFailureImportTest`, and no fix is possible.
- **Cost:** A lasting step with a pause of its length, within two intervals and 1%, is read as a temporary error.
- **Follow-up:** A third model found that repeated points during a rest and an equal pause counted as two steps. A part that starts with a
  copy of an earlier point is no step (`TakesNoDuplicatesDuringARestAndAnEqualPauseForAClockError`).

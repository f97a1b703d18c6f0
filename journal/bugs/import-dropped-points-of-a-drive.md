# `import` dropped correct points of a sparse drive

- **Found by:** A model, as tester.
- **Symptom:** A track that began with a drive at 28 m/s and had one short interval lost its first 60 s and 1.7 km as outliers.
- **Cause:** The acceleration limit was applied to a speed from elsewhere: that of the sixth to eleventh point, or the mean of a long interval.
- **Fix:** The speed is the highest of that one and the mean over the suspected points, or for a first point that of an adjacent interval.
- **Test:** `Import.KeepsTheShortIntervalsOfASparseDrive`.
- **Cost:** Scattered first points that a vehicle could connect are kept.
- **Follow-up:** Another model found that two converging first fixes then passed for a drive. A speed now counts only over at least 15 s
  (`Import.DropsConvergingFirstFixes`).

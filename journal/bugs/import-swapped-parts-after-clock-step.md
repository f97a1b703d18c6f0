# `import` swapped the parts of a recording that was shorter than its clock step

- **Found by:** A model, as tester.
- **Symptom:** At the end of daylight saving time, the second half of a 50-minute walk came first, and the walker was driven 3.6 km back.
- **Cause:** A step was recognized only where the times of the two parts overlap.
- **Fix:** It is also recognized if the position continues in the order of the file, but jumps in the order of the times. If it
  continues in both, as between round trips, the times are kept and the output names the ambiguity.
- **Test:** `KeepsEveryPointAcrossABackwardStepOfTheClock` and `KeepsTheTimesOfRoundTripsInDescendingOrder` in `ImportTimes`.
- **Cost:** None.
- **Follow-up:** Another model found that this shifted two correct segments in descending order. Times that can be right are now
  shifted only within one segment (`KeepsTheTimesOfSegmentsInDescendingOrder`).

# `plan` reported a target as met that its sites missed

- **Found by:** a model, as tester (planning 13).
- **Symptom:** A division was connected for 98.4% of a shift, reported as over 99%.
- **Cause:** The plan was evaluated on the 60 times that the search had fitted.
- **Fix:** The shares come from up to 1,000 times. If only they miss the target, the search repeats with the times that
  failed.
- **Test:** `Plan.TripBetweenTheSampleTimesOfTheSearchGetsARepeater`.
- **Cost:** Up to four searches, and more repeaters for long scenarios.

# A receiver that skipped every fifth second was on no map

- **Found by** a model, as tester of the connectors, with gpsd 3.22.
- **Symptom:** After 103 accepted fixes, the person was `unknown` on every map. At 4,800 baud, the receiver's report was late in each epoch with GSV
  sentences. An output interval of 3 s had the same effect in two of three phases.
- **Cause:** A radio reports only the sample of a cycle's first second, and a report has no field for another time.
- **Fix:** `SkippedSeconds` predicts a gap that has recurred. If no sample arrives for such a second, the last one is extended to it, as for
  a receiver that samples between whole seconds. Its accuracy and speed cover all movement within the limits.
- **Test:** `test_receiver_that_skips_the_first_second_of_each_cycle_is_shown` in tests/daemon/test_gpsd_positions.py, and `SkippedSecondsTest`.
- **Cost:** The radius grows by the speed limit times the gap. The age counts from the second for which that radius holds, which is up to 4 s after
  the receiver's measurement. A receiver with an output interval above 5 s can still miss every report.

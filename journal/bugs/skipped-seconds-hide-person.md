# A receiver that skipped every fifth second was on no map

- **Found by** a model, as tester of the connectors, with gpsd 3.22.
- **Symptom:** After 103 accepted fixes, the person was `unknown` on every map. At 4,800 baud, the receiver's report was late in each epoch with GSV
  sentences. An output interval of 3 s had the same effect in two of three phases.
- **Cause:** A radio reports only the sample of a cycle's first second, and a report has no field for another time.
- **Fix:** A report carries the newest usable sample and states its lag; see [sample-lag.md](../sample-lag.md). The attempt below came first, and was undone.
- **Test:** `SampleLagTest`, and `test_receiver_that_skips_the_first_second_of_each_cycle_is_shown` in tests/daemon/test_gpsd_positions.py.

**The attempt.** The radio predicted a gap that had recurred, and extended the last sample to its seconds, with an accuracy that covered all movement. Both receivers were then
live, with both protocols. Another model found two wrong answers. The age was understated by up to 4 s, so an entry was live 61.5 s after the receiver's last output. And the
substitutes of one outlier passed as a lasting jump: live 5 km off, with a radius of 1.7 km. The second could be repaired, but not the first. Without the attempt,
`/health` at least reports that the radio sends no position.

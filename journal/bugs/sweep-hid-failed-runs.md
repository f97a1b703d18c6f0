# `sweep` and `compare` showed a failed run as clean

- **Found by:** A model, as tester.
- **Symptom:** A run with 663 vanished entries had only zeros in its row. With `slotted`, the exit status was 0 even for
  broken promises.
- **Cause:** The figures stopped after the promises, and every protocol but the default counted as a baseline.
- **Fix:** There is a figure for every check, and `slotted` sets the exit status. The scripts `recovery.py` and
  `cluster_comparison.py` count both further checks too.
- **Test:** `test_violations_set_the_exit_status_unless_the_protocol_is_a_baseline`.
- **Cost:** Two more CSV columns, at the end.

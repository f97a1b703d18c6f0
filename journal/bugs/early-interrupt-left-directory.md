# An early Ctrl-C left the temporary work directory

- **Found by:** A model, as tester (operator 16).
- **Symptom:** SIGINT within 2 ms of the directory's creation left it behind in 81 of 300 runs.
- **Cause:** One thread removed the directory while the main thread created it again.
- **Fix:** From before the directory's creation until all processes have ended, the signals only set a flag.
  Blocking them in the main thread failed in 5 of 100 runs, because TBB's worker threads received them.
- **Test:** `test_interrupt_right_after_the_start_leaves_no_directory` in tests/cluster/test_commands.py.

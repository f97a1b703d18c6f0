# Runs with vanished entries or wrong flags passed

- **Found by:** A model, as tester (report 4).
- **Symptom:** "Promises: all kept" and exit status 0 despite `vanished_entries` above 0.
- **Cause:** The exit status and the summary summed only the seven keys of `violations`.
- **Fix:** They use `ViolationLog::get_failure_count`, the sum over all checks.
- **Test:** `test_vanished_entry_gives_exit_status_1` in tests/simulator/test_simulate_command.py.

# Old records over a grid with a `.prj` file were refused

- **Found by:** A model, as tester (operator 14).
- **Symptom:** `--score-only` exited 2 for records of fe364f0.
- **Cause:** The scenario was first loaded with the present defaults.
- **Fix:** `--score-only` loads it once, with the defaults of the records' version.
- **Test:** `test_old_records_are_not_checked_against_new_scenario_defaults` in
  tests/compatibility/test_cluster_records.py.

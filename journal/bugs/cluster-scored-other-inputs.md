# `cluster` scored a run against other inputs

- **Found by:** A model, as tester (second operator test, 3 and 8).
- **Symptom:** A scenario that was shortened during a run with violations gave exit status 0. `--score-only`
  accepted another elevation grid.
- **Cause:** The scenario was loaded again for scoring, and the digest omitted the grid and most track rows.
- **Fix:** It is loaded once, and radios read a copy of its text.
  Record version 5 and the hosts' keys include a digest of all track rows and the
  grid.
- **Test:** `test_run_keeps_the_scenario_that_it_started_with` and
  `test_score_only_refuses_another_elevation_grid` in tests/cluster/test_records.py.

# A refused `cluster` command replaced the scenario of a running one

- **Found by:** A model, as tester.
- **Symptom:** A second command for the same work directory exited with 2, and each radio of the first run that
  restarted then read the second scenario.
- **Cause:** The copy of the scenario was written before the directory was locked and checked.
- **Fix:** It is written after both.
- **Test:** `test_refused_command_leaves_the_scenario_of_the_run`.
- **Cost:** None.

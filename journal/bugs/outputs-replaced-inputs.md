# Commands replaced their own inputs

- **Found by:** A model, as tester (operator 3; planning 1 and 3).
- **Symptom:** `cluster --work-directory .` replaced the roster and exited 0, and could delete a real
  `state/N`. `plan`, `generate` and `import` with `--force` replaced the files that they read.
- **Cause:** Only `simulate`, `compare` and `sweep` compared outputs with inputs.
- **Fix:** All commands call `prepare_output_files`. `cluster` also refuses a roster, state or snapshots that
  its records do not account for. A plan can therefore no longer be written over the copy that it reads.
- **Test:** `test_input_is_never_replaced` and `test_cluster_keeps_the_files_of_others_in_its_work_directory`
  in tests/cli/test_outputs.py.

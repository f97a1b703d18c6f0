# Failed writes mixed scenarios or exited 0

- **Found by:** A model, as tester (planning 15; operator 15).
- **Symptom:** A write error in `generate --force` left new tracks with the old `scenario.toml`, and exit
  status 2. A failed write to standard output gave status 0.
- **Cause:** Each file was renamed as soon as it was written, and `main` never checked `stdout`.
- **Fix:** All files of a scenario or plan are written before any is renamed, and `scenario.toml` is absent
  during the renames. Both failures give status 3.
- **Test:** The two `test_failed_write_` tests in tests/cli/test_outputs.py.

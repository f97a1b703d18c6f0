# An unwritable standard error aborted a command, or stopped a radio at its start

- **Found by:** A model, as tester.
- **Symptom:** Bad input gave SIGABRT instead of status 2. A radio whose log pipe had no reader died of SIGPIPE.
- **Cause:** `fmt::print` throws if a write fails, and only the HTTP server ignored the signal.
- **Fix:** Errors and warnings ignore a failed write, and `radio` ignores SIGPIPE from its start.
- **Test:** `test_bad_input_has_status_2_if_standard_error_is_closed` and `test_radio_with_a_warning_starts_if_its_log_pipe_has_no_reader`.
- **Cost:** None.

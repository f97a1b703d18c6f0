# `generate` accepted settings that `simulate` refuses

- **Found by:** a model, as tester (planning 21).
- **Symptom:** Exit status 0, and an unusable copy.
- **Cause:** It omitted the protocol's check.
- **Fix:** It checks for `--protocol`, because the baselines accept settings that the default refuses.
- **Test:** `test_generate_checks_the_settings_of_the_selected_protocol`.

# `--seed` and `--duration-s` were not checked as decimal integers

- **Found by:** A model, as tester (a lead).
- **Symptom:** `--seed 010` was refused as a string, `--seed 0x10` ran seed 16, and text after a line break was ignored.
- **Cause:** Both were passed to the TOML parser as text.
- **Fix:** Both are integer options, like all others.
- **Test:** `test_empty_and_hexadecimal_values_are_refused`.
- **Cost:** `1e3` and `1_000` are refused; `--set` still takes them.

# `--id 010` ran as radio 8, and `--id ""` as radio 0

- **Found by:** a model, as tester (clients 2).
- **Symptom:** With zero-padded numbers in the roster and on the command line, an emergency appeared under another
  person's name.
- **Cause:** CLI11 converts integers with base 0, and an empty value to 0. Every numeric option of every command did so.
- **Fix:** `add_value_checks` adds one conversion to every option: numbers are finite decimals, and no value may be
  empty, as it is after an unset shell variable. It replaces the separate check for NaN.
- **Test:** `tests/daemon/test_option_values.py`.
- **Cost:** Undocumented hexadecimal values are refused.

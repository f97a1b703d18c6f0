# An error message printed a key that was passed within an argument

- **Found by:** a model, as tester (clients 20).
- **Symptom:** `--key=0xKEY` and `-kKEY` were quoted on standard error.
- **Cause:** `redact_keys` needed a delimiter before the digits, and errors other than `InputError` bypassed it.
- **Fix:** It needs no delimiter, and applies to every error.
- **Test:** `test_key_is_redacted_within_an_argument`.

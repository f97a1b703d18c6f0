# The installed embedding page named a missing directory

- **Found by:** A model, as tester.
- **Symptom:** Its link and its command for `examples/embed` failed.
- **Cause:** The example was installed as `embed`.
- **Fix:** It is installed as `examples/embed`.
- **Test:** `make test-package`.
- **Cost:** None.

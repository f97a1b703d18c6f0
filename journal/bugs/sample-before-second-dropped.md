# A sample 1 ms before its second was dropped as a repeat

- **Found by:** a model, as tester of the connectors.
- **Symptom:** 31 of 150 samples were lost without a cause.
- **Cause:** Times were truncated to the second.
- **Fix:** A report within 10 ms of a whole second belongs to it.
- **Test:** `test_sample_just_before_its_second_is_no_repeat`.

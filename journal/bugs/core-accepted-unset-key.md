# The core accepted an unset key and an airtime of 0

- **Found by:** A model, as tester.
- **Symptom:** A host that left `Provisioning::key` unset sent positions under a key of zeros. With `budget.airtime = 0`, no flag was sent.
- **Cause:** `find_configuration_error` checked neither.
- **Fix:** It refuses both.
- **Test:** `ConfigurationTest.InvalidProvisioningIsNamed`.
- **Cost:** None.

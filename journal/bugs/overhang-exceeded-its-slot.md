# An overhang longer than its slot was accepted

- **Found by:** A model, as tester.
- **Symptom:** With `radio.overhead_bytes = 0` and `protocol.uplink_overhang_bytes = 8`, 9 radios had 17,258 `rebuild` violations.
- **Cause:** The second uplink of a pair then starts before the pair. Both protocols failed from the first such value on, and at none below.
- **Fix:** `find_configuration_error` refuses it.
- **Test:** `ConfigurationTest.OverhangThatExceedsItsSlotIsRefused`.
- **Cost:** None. No default is affected.

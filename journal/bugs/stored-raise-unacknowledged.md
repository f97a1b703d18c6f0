# A synced raise was unacknowledged just after a restart

- **Found by:** an existing test, after two fixes were merged.
- **Symptom:** Until the boot's sync ended, the flag was shown but not acknowledged.
- **Cause:** The loaded notice gets `is_provisional_raise`, and so differed from its durable copy.
- **Fix:** Only the flag and its version are compared.
- **Test:** `test_clear_is_refused_after_its_deadline_or_a_restart`.

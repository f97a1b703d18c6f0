# An open page kept an emergency after a change of the key

- **Found by** a model that read the page's code.
- **Symptom:** A raise was made while the radios shared a time that was 3,000 s ahead, and the key was then changed. No later clear
  removed the emergency from a page that stayed open.
- **Cause:** The page compared `emergency_version` across keys, although the new state starts at lower versions.
- **Fix:** `/api/view` has a `key_id`. When it changes, the page keeps each raise but forgets its version, as the TAK sender does.
  Any position under the new key replaces one from before it.
- **Test:** "after a change of the key, any clear ends a raise from before it" in tests/browser/map_faults.test.js.
- **Cost:** 20 bytes per view.

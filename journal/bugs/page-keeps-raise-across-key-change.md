# An open page kept an emergency after a change of the key

- **Found by** a model that read the page's code.
- **Symptom:** A raise was made while the radios shared a time that was 3,000 s ahead, and the key was then changed. No later clear
  removed the emergency from a page that stayed open.
- **Cause:** The page compared `emergency_version` across keys, although the new state starts at lower versions.
- **Fix:** `/api/view` has a `key_id`. When it changes, the page keeps each raise but forgets its version, as the TAK sender does.
  Across the change, positions are ordered by age instead of by time.
- **Test:** "after a change of the key, any clear ends a raise from before it" in tests/browser/map_faults.test.js.
- **Cost:** 20 bytes per view.

Once `--previous-key-file` kept the state, a model saw that a stored clear then counted as new. If storage had missed the later raise, the page hid that
emergency and TAK cancelled it. Both now lower the raise's version only to that of the stored clear
(`CotRestartTest.AClearThatOutlastsAChangeOfTheKeyCancelsOnlyAnEarlierRaise`, "a stored clear from before a change of the key ends no later raise").

**Still open** (`ExpectedFailureCotTest`): the radio's storage lacks that clear too, and a neighbor that missed the raise states it. The view then
equals one with a new clear from a radio that started without state or GNSS time, which must cancel.

# An entry that turned stale on the page stayed at a prediction

- **Found by** a model, as tester (map 8).
- **Symptom:** While the radio was paused, a driver's "Last position" was 505 m from the last confirmation.
- **Cause:** The view had only the estimate of a live entry.
- **Fix:** A live entry also has its `confirmed` position, which the page uses from an age of 60 s.
- **Test:** "an entry that turns stale on the page is at its last confirmation" in tests/browser/map_faults.test.js.
- **Cost:** The radio evaluates its map twice per view, and a moving entry has about 100 more bytes of JSON.

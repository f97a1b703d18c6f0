# After a change of the key, an older clear hid the loss of the own raise

- **Found by** a model, as tester, by reading. Another showed it with real radios.
- **Symptom:** The key changed, the own radio lost its state, and a neighbor's state held the clear from before the last raise. Nobody held that raise,
  but the page ended its warning and showed the clear as its own request.
- **Cause:** At a change of the key, the page lowered the version of its own raise, so any clear counted as later. A converted flag keeps its version.
- **Fix:** The own raise keeps its version.
- **Test:** "after a change of the key, a neighbor's older clear hides no lost raise" in tests/browser/map_own_status.test.js, with supplied views.
  A test with radio processes failed before the fix and passed after it, but in 8 of 21 runs it timed out while it waited for the older clear, so it is not kept.
- **Cost:** If a raise from under the old key is lost or has a time that was ahead, another client's clear with a lower version leaves the warning. A clear on the page ends it.

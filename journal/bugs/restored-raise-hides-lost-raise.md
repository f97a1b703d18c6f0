# The page confirmed a clear although the user's last raise was lost

- **Found by** a model, as tester of the connectors.
- **Symptom:** After a raise, a clear and a second raise, the radio restarted with the first raise. A neighbor's copy of the clear ended it, and the page said "Another radio has received your clear."
- **Cause:** `OwnRequest` took any raise of the new boot for the user's last one, and so any clear in that boot for a later request.
- **Fix:** A restored raise stands for the last one only if that was stored, and has no higher version.
- **Test:** "a restored earlier raise does not hide the loss of the last one" in tests/browser/map_faults.test.js.
- **Cost:** If the page missed the acknowledgement of a raise before a restart, another client's clear can leave the warning until **Clear** is pressed.

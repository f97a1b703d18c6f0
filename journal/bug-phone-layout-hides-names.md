# The phone layout hid who had an emergency

- **Found by** a model, as tester (minor faults of the map report).
- **Symptom:** Controls covered labels, and two long names looked alike in the banner.
- **Cause:** Labels avoided only symbols and other labels. Names were cut at the end, where crew members differ.
- **Fix:** Labels also avoid the controls, and a cut name keeps its last six characters.
- **Test:** The last two tests in tests/browser/map_phone.test.js.

The list still shrinks to nothing with seven emergencies and a card. That is the documented priority, and closing the
card restores it.

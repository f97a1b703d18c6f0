# The phone layout hid who had an emergency

- **Found by** a model, as tester (minor faults of the map report).
- **Symptom:** Controls covered labels, and two long names looked alike in the banner.
- **Cause:** Labels avoided only symbols and other labels. Names were cut at the end, where crew members differ.
- **Fix:** Labels also avoid the controls, and a cut name keeps its last six characters.
- **Test:** The last two tests in tests/browser/map_phone.test.js.

Another model showed that six characters turned crew 112 into crew 12, so the suffix now keeps a whole number. With seven
emergencies and a card, the list had no height. A first fix showed three emergencies beside a card, and so broke the promise of five. Now the
empty search field and the tabs yield their space ("five of seven emergencies, a card and a row fit together").

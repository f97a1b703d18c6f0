# A stored position was described as "Not heard"

- **Found by** a model, as tester (map 9).
- **Symptom:** For 115 s after a restart, a new page and the exports said that the radio had no position for three
  people.
- **Cause:** A position that waits for the catch-up looked like none.
- **Fix:** `Node::find_held_position` tells them apart. The view and the exports mark such entries, and the page says
  "Catching up".
- **Test:** "old storage removes no emergency and moves nobody back" in tests/browser/map_faults.test.js.

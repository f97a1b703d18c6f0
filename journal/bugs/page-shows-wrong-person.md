# The page pointed at the wrong person, or hid a new emergency

- **Found by** a model, as tester (map 10, 11 and 12, clients 17).
- **Symptom:** The map stayed on one person while the card showed another. A double tap opened another row. A new
  emergency was scrolled out of view. `crew 2` also found "Sugar Pine Crew #2".
- **Cause:** A selection without a position did not move the map, and Enter did not change the selection. The first tap
  shifted the list. The banner was in radio order. A label bound its number in any field.
- **Fix:** Such a selection shows everyone, and Enter replaces a card that does not match. A second tap on the same spot
  within 0.5 s is ignored. The newest emergency comes first, and resets the scroll position. A crew's number takes
  precedence.
- **Test:** The last three tests in tests/browser/map_faults.test.js, and the last in search.test.js.

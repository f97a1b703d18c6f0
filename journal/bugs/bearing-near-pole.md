# The bearing was wrong near a pole

- **Found by** a model, as tester (clients 21).
- **Symptom:** 146° instead of 171°.
- **Cause:** The mid-latitude formula assumes a small difference in longitude.
- **Fix:** The bearing is that of the chord in the observer's tangent plane.
- **Test:** "the bearing is right across a pole" in tests/browser/arithmetic.test.js.

# The copy of a scenario with a large grid did not load

- **Found by:** a model, as tester (planning 8).
- **Symptom:** "4813 by 5195 cells exceed the limit".
- **Cause:** Rounding added a row or column to a coarsened grid.
- **Fix:** The cells grow until the count is within the limit.
- **Test:** `GridFile.CoarsenedGridStaysWithinTheCellLimit`.

# Two forms of coordinates misplaced a crew

- **Found by:** a model, as tester (planning 10).
- **Symptom:** `10S FK 69791 235` was 12.1 km off, and `N39 30'.600` 1.3 km.
- **Cause:** USNG digits were joined and halved; decimals after a unit mark counted as the next unit.
- **Fix:** Unequal USNG groups are refused, and such decimals belong to the marked unit.
- **Test:** `CrewTable.SimilarTextDoesNotMisplaceACrew`.

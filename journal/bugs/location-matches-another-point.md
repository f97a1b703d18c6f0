# `DP 1.5` selected `DP-15`

- **Found by:** a model, as tester (planning 18).
- **Symptom:** A crew started 6 km away, without a message.
- **Cause:** Loose matching joined digits across punctuation.
- **Fix:** A match must have the same numbers.
- **Test:** `CrewTable.SimilarTextDoesNotMisplaceACrew`.

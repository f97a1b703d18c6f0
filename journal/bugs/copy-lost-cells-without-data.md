# `plan` put repeaters on cells without data in a copied scenario

- **Found by:** A model, as tester.
- **Symptom:** On the output of `generate` or `plan`, it confirmed a site 1.4 km inside a lake.
- **Cause:** `terrain.asc` held the filled elevations, and no mask.
- **Fix:** Such cells are written as no data. Loading fills them with the same values again.
- **Test:** `GridFile.CopyOfAScenarioKeepsTheCellsWithoutData`.
- **Cost:** None. Copies from earlier releases have no mask.

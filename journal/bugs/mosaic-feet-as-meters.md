# Tiles in feet were read as meters in a mosaic

- **Found by:** a model, as tester (planning 7).
- **Symptom:** 3,000 m instead of 914 m.
- **Cause:** `gdalbuildvrt` drops the unit.
- **Fix:** The reader takes the unit from the tiles, and refuses different ones.
- **Test:** `Mosaic.HasTheUnitOfItsTiles`.
- **Cost:** Every tile is opened once.
- **Follow-up:** Another model found that the first fix converted scaled tiles twice, and checked one tile per archive.
  See `ScaledTilesAreNotConvertedAgain` and `ChecksEachTileOfAnArchiveAndReadsATableOfAGeoPackage`.
- **Follow-up:** A third model found that any scale then dropped the unit. Only a factor of 0.3048 does now.

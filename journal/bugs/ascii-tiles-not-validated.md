# ESRI ASCII tiles of a mosaic were not validated

- **Found by:** A model, as tester (a lead).
- **Symptom:** A word such as `n/a` in a tile was read as 0 m, `1,050` as 1.05 m, and surplus cells were ignored.
- **Cause:** Only the named file was validated. GDAL opens the tiles itself.
- **Fix:** The driver's open function now validates each tile. Tiles whose cells are not read are not validated, so that
  a large mosaic stays usable.
- **Test:** `Mosaic.ValidatesAsciiTiles`.
- **Cost:** A tile is held in memory while it is open.

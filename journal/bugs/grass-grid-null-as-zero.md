# The `*` of a GRASS ASCII grid was read as 0 m

- **Found by:** A model, looking for the mistakes of ESRI ASCII grids in other formats.
- **Symptom:** Cells without data, and the end of a truncated file, were 0 m. A `multiplier` was ignored.
- **Cause:** GDAL reads any word as 0.
- **Fix:** The grid is converted to an ESRI ASCII grid and validated as one, also as a tile. A multiplier is refused.
- **Test:** `ElevationGrid.ValidatesAGrassGridAndReadsItsNullCells`.
- **Cost:** Such a file has at most 256 MiB.

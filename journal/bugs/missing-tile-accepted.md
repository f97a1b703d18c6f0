# A mosaic without the tile under the crews gave a confirmed plan

- **Found by:** a model, as tester (planning 12).
- **Symptom:** "Confirmed" without the needed repeater; sites on cells without data.
- **Cause:** The file's rectangle counted as coverage, and voids of any size were filled.
- **Fix:** A track over 250 m inside a void is refused, and no filled cell is a candidate site. A path may still cross a
  void, which can be a lake or the sea.
- **Test:** `GridFile.RefusesATrackFarFromAnyDataAndMarksFilledCells`.
- **Follow-up:** Another model found that a mosaic without a no-data value still gave 0 m. The reader now assigns one in
  memory (`AGapHasNoDataAndTheFileStaysUnchanged`).
- **Follow-up:** A third model found that a gap was still 0 m in a nested mosaic, because GDAL opens the inner one itself, and
  between 8-bit tiles, which have no unused value. The same held for `gdalwarp -of VRT`, and an inner gap overwrote other tiles.
  The reader now opens a copy of each VRT in memory, with floating-point cells and NaN for gaps
  (`AGapOfANestedMosaicHasNoData` and the three tests after it).
- **Cost:** A mosaic's external overviews (`.vrt.ovr`) are not used, and scaled integer cells are no longer rounded. A source
  with `resampling="average"` is weighted by area, because GDAL's other average blends in no-data values.

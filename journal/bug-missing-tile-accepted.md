# A mosaic without the tile under the crews gave a confirmed plan

- **Found by:** a model, as tester (planning 12).
- **Symptom:** "Confirmed" without the needed repeater; sites on cells without data.
- **Cause:** The file's rectangle counted as coverage, and voids of any size were filled.
- **Fix:** A track over 250 m inside a void is refused, and no filled cell is a candidate site. A path may still cross a
  void, which can be a lake or the sea.
- **Test:** `GridFile.RefusesATrackFarFromAnyDataAndMarksFilledCells`.
- **Follow-up:** Another model found that a mosaic without a no-data value still gave 0 m. The reader now assigns one in
  memory (`AGapHasNoDataAndTheFileStaysUnchanged`).
- **Open:** A third model found that a gap in a nested mosaic is still 0 m, because GDAL opens the inner one itself
  (`ExpectedFailureMosaicTest`). So is one between 8-bit tiles, where marking it refused a valid 255 m.

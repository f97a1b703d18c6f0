# `xllcorner` with `yllcenter` moved a grid to 0, 0

- **Found by:** a model, as tester (a lead under "Tools").
- **Symptom:** The grid was misplaced or refused.
- **Cause:** GDAL needs two keys of one kind.
- **Fix:** The center is converted to a corner.
- **Test:** `GridFile.PlacesAnAsciiGridWithACornerAndACenter`.

# No radio started on a grid that `simulate` accepted

- **Found by:** a model, as tester of the operator's tools.
- **Symptom:** Cells 40 km from the tracks made `radio` exit 2.
- **Cause:** A radio has no tracks, so it reads 100 km around the origin for its shading.
- **Fix:** If that fails, it reads 5 km, and says so. An error of the whole file still stops it.
- **Test:** `GridFile.InvalidDistantCellsDoNotStopARadio`.

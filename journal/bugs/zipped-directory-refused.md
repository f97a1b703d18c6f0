# A ZIP of a shapefile's directory was refused

- **Found by:** a model, as tester (planning 16).
- **Symptom:** "Not recognized".
- **Cause:** Only the archive's root was opened.
- **Fix:** Each shapefile in the archive is read.
- **Test:** `IncidentFiles.ReadsAZippedDirectoryWithAShapefile`.

# A truncated ENVI grid was accepted

- **Found by:** a model, as tester (a lead under "Tools").
- **Symptom:** The missing rows were at 0 m.
- **Cause:** GDAL treats ENVI files as sparse.
- **Fix:** The file's size is compared with its header.
- **Test:** `GridFile.RefusesATruncatedEnviFile`.

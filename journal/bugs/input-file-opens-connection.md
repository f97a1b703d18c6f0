# Perimeters and grids opened HTTP connections

- **Found by:** a model, as tester (planning 5).
- **Symptom:** A GeoJSON `crs` link or a `/vsicurl/` source sent requests.
- **Cause:** Only PROJ's network access was off.
- **Fix:** A seccomp filter refuses `socket` in the reader, which covers every driver.
- **Test:** `IncidentFiles.NoInputFileOpensAConnection`.
- **Cost:** The build needs libseccomp. Remote tiles must be downloaded first.

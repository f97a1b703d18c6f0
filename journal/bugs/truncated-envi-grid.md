# A truncated ENVI or netCDF grid was accepted

- **Found by:** a model, as tester of the operator's tools.
- **Symptom:** The missing rows were at 0 m.
- **Cause:** GDAL and the netCDF library read beyond the end as zeros.
- **Fix:** The file's size is compared with the size of its cells. The size of a netCDF header is unknown, so a loss of
  fewer bytes than that is not noticed.
- **Test:** `GridFile.RefusesATruncatedEnviFile` and `RefusesATruncatedNetCdfFile`.

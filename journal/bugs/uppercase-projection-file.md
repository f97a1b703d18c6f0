# `Zunits FEET` in an upper-case `.PRJ` was ignored

- **Found by:** A model, as tester.
- **Symptom:** 3,000 ft were read as 3,000 m.
- **Cause:** The reader looked only for `.prj`, while GDAL also accepts `.PRJ` and `prj.adf`.
- **Fix:** It takes the projection file from the files that GDAL lists, and otherwise tries both cases.
- **Test:** `Mosaic.ReadsTheUnitFromAnUppercaseProjectionFile`.
- **Cost:** None.

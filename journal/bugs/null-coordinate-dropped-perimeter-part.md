# A part of a GeoJSON perimeter with a `null` coordinate was omitted

- **Found by:** A model, saving each kind of input file in about 300 irregular forms. The other forms gave the same
  result or a clear error.
- **Symptom:** The crews worked on the remaining parts, without a warning. A file with one part "had no polygon".
- **Cause:** GDAL drops such a geometry without an error.
- **Fix:** The reader checks each feature's own JSON.
- **Test:** `IncidentFiles.RefusesAPerimeterPartWithANullCoordinate`.
- **Cost:** A GeoJSON feature is parsed twice.

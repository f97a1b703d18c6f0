# A grid with a deep seabed was refused

- **Found by:** a model, as tester (planning 17).
- **Symptom:** Exit status 2, with remedies that did not apply.
- **Cause:** Any cell below -500 m counted as an undeclared no-data value.
- **Fix:** Such cells count as without data, unless a slope above 3 leads to them, as at an undeclared value.
- **Test:** `GridFile.ReadsACoastButRefusesAnUndeclaredNoDataValue`.

# An ASCII grid with thousands separators was misread

- **Found by:** a model, as tester of the operator's tools.
- **Symptom:** `1,050` was 1.05 m.
- **Cause:** Every comma counted as a decimal mark.
- **Fix:** The grid is refused unless another cell shows the comma to be one.
- **Test:** `GridFile.RefusesACommaThatMayBeAThousandsSeparator`.

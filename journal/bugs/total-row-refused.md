# A total in the `Location` column was refused

- **Found by:** a model, as tester (planning 19).
- **Symptom:** Exit status 2.
- **Cause:** Only the crew column was searched for the label.
- **Fix:** A row without a crew is also a total by its location.
- **Test:** `CrewTable.SkipsATotalWhoseLabelIsInTheLocationColumn`.

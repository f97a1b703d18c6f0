# A perimeter with unordered vertices exhausted the memory

- **Found by:** a model, as tester (a lead under "Tools").
- **Symptom:** 200,000 vertices took 8 GB.
- **Cause:** It is sampled every 50 m, at any length.
- **Fix:** A length over 50,000 km is refused.
- **Test:** `IncidentFiles.RefusesAPerimeterAboveTheLengthLimit`.

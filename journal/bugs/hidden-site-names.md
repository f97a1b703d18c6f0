# `coverage.svg` hid the names of adjacent sites

- **Found by:** a model, as tester (report 10).
- **Symptom:** Two of four names were covered.
- **Cause:** Each label had a fixed offset.
- **Fix:** Each takes the nearest free position within the map.
- **Test:** `Plan.CoverageMapSeparatesTheNamesOfAdjacentSites`.

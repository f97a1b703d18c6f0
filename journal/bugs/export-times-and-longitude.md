# Exports had wrong times, and a longitude outside the GPX schema

- **Found by** a model, as tester (clients 16 and 22, and a second tester of the connectors).
- **Symptom:** A recovered waypoint moved 83 m back with the same `time`. With a slow wall clock, a silent radio's
  waypoint looked current. A waypoint had `lon="180.0000000"`.
- **Cause:** The last sample was paired with the last confirmation's time. The export's own time came from the wall
  clock, and those of its positions from GNSS. Longitudes were not wrapped.
- **Fix:** A recovered position has its sample's time, the export's time is derived from its entries, and 180 becomes
  -180.
- **Test:** `ViewExportTest` in tests/daemon/view_export_test.cpp.

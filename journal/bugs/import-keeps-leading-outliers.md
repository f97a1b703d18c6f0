# `import` kept distant first points

- **Found by:** a model, as tester (planning 14).
- **Symptom:** A 296 m walk started 3 km away, or became a walk of 30 km and 7 hours.
- **Cause:** The search for leading outliers ended at the first jump, and a wrong time was replaced by walking time
  before it.
- **Fix:** The search covers all five points. End points with a wrong time are tested first, with the adjacent points'
  interval.
- **Test:** `Import.DropsDistantEndPointsThatAreScatteredOrHaveAWrongTime`.

# Dead zones spanned the globe at the antimeridian

- **Found by:** A model, as tester.
- **Symptom:** `dead-zones.geojson` had rectangles 360 degrees wide.
- **Cause:** Each corner was wrapped on its own.
- **Fix:** Such a rectangle is cut into two.
- **Test:** `test_dead_zones_are_cut_at_the_antimeridian`.
- **Cost:** None.

# A radio of a `cluster` run failed to restart after the grid file was removed

- **Found by:** A model, as tester.
- **Symptom:** The run ended with exit status 3.
- **Cause:** Each radio read the grid at every boot, to shade its map.
- **Fix:** The launcher saves the grid that it has loaded, at the resolution of the map, beside its copy of the
  scenario.
- **Test:** `test_restarted_radio_does_not_need_the_grid_file`.
- **Cost:** Up to 256 KiB in `records/`. With a coordinate system, the map is shaded only within 5 km of the tracks.

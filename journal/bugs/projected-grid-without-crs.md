# A projected grid without a `.prj` was misplaced, with only a warning

- **Found by:** A model, reading the documents (K13).
- **Symptom:** A UTM peak 5 km from the origin was 111 m off in `simulate` and `plan`.
- **Cause:** Its coordinates were read as local meters.
- **Fix:** A grid that states no coordinate system and whose coordinates exceed 200 km is refused until `terrain.crs`
  names one, or `"local"`. Cluster records before version 6 score as before. Unlabelled feet have no such fix: a file in
  feet below 9,000 can equal a valid one in meters byte for byte, and most grids in meters state no unit either.
- **Test:** `GridFile.UtmPeakIsAtItsTruePositionOnceTheCoordinateSystemIsKnown`.
- **Cost:** Such scenarios need one more key.

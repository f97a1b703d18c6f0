# A KML image overlay became the perimeter

- **Found by:** a model, as tester (planning 9).
- **Symptom:** A crew moved 12.6 km from a fire of radius 1 km.
- **Cause:** GDAL gives an overlay's rectangle as a polygon.
- **Fix:** Overlays are not read.
- **Test:** `IncidentFiles.ImageOverlayIsNoPerimeter`.

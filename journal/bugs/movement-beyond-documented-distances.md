# An incident's movement exceeded its documented distances

- **Found by:** a model, as tester (planning 22 and 24).
- **Symptom:** Camp staff started 167 m from their location, and drives left a grid with the documented margin.
- **Cause:** Offsets and detours were unbounded.
- **Fix:** Camp starts at its location, and each step is clamped to 120 m around it, or to 1.5 km around the incident.
  Cluster records are bound to their tracks, so `confine_movement = false` keeps the earlier ones.
- **Test:** `IncidentFiles.MovementStaysWithinTheDocumentedDistances`.
- **Cost:** An `[incident]` seed gives other tracks.

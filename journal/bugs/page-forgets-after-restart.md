# A radio's restart removed emergencies from the page, and moved people back

- **Found by** a model, as tester (map 1, 2 and 6, clients 8).
- **Symptom:** After a restart with empty or old storage, the banner vanished and a person moved 554 m back. A true
  clear was ignored for 117 s.
- **Cause:** The view gave `emergency: false` both for a clear and for no knowledge, so the page guessed from the
  presence of a position. It took any recovered position.
- **Fix:** Entries have an `emergency_version`. The page drops a raise of an earlier boot only for a clear with a
  greater version, and takes a recovered position only if it is newer. It shows every raise, because a subject without
  storage and GNSS can issue a low version.
- **Test:** "old storage removes no emergency and moves nobody back", "an emergency without a position outlasts empty
  storage" and "a clear removes the banner before a restarted radio has the position" in
  tests/browser/map_faults.test.js.

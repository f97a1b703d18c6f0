# A return to a read-only directory shows an older position

- **Found by** a model, as tester of the core. **Open.**
- **Symptom:** A disk turns read-only, and the radio runs with another `--state-directory`. After a start with the first one, still read-only, a last known position is
  older than the one shown before, although a neighbor holds the newer one.
- **Cause:** The first directory is untouched, so it counts as original, and its tracks are shown while no newer ones can be stored.
- **No fix keeps the promises.** A radio that was off in between reads the same bytes and frames. It may not show the neighbor's track, which its next start would lose
  ([the argument](map-frozen-after-restart-on-failing-disk.md)), and without the stored one the person vanishes. So it shows the stored one, and so does this radio.
- **Test:** `ExpectedFailureStorageTest.ReturnToAReadOnlyDirectoryShowsNoOlderPosition`.

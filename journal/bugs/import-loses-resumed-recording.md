# `import` lost a resumed recording, and said that it kept the points

- **Found by:** a model, as tester (planning 2).
- **Symptom:** 100 of 900 points were imported, with exit status 0.
- **Cause:** It read only direct children, and the parser stopped at NUL padding.
- **Fix:** One walk in document order gives each complete point to the last track that started. NUL counts as white
  space.
- **Test:** `ImportFile.KeepsARecordingThatResumesAfterAPowerLoss`.

# `import` refused a recording that resumed after a cut inside a point

- **Found by:** A model, as tester.
- **Symptom:** Of 99 offsets within one point, 97 gave "invalid XML" if the logger then appended points and closed the
  file.
- **Cause:** Only an error at the end of the text was recovered.
- **Fix:** If parsing fails, one pass over the tags closes what is open wherever a point, segment, track or document
  starts, and removes the point that was being written. The output counts these interruptions. Other syntax errors keep
  their line numbers.
- **Test:** `ImportFile.KeepsARecordingThatResumesAfterACutAtAnyOffsetOfAPoint`.
- **Cost:** A damaged file is held in memory twice.
- **Follow-up:** Another model found that a cut inside a comment hid all points up to the end of the next comment, without a
  message. A comment or CDATA section now counts as cut if another starts within it (`KeepsARecordingThatResumesAfterACutInACommentOrCdata`).

# The replay contradicted the run

- **Found by:** A model, as tester (report 6, 8, 9 and 11, and its minor faults).
- **Symptom:** Links led through a dead radio 0, "No path" stood beside live entries, time links showed a
  frame after their event, and an emergency without a position was invisible. An empty battery read "crashed",
  clicks were lost during playback, and some figures were rounded or formatted misleadingly.
- **Cause:** The link search started at its root even if that was stopped. The page took the first frame at or
  after a time, drew only entries with a position, and knew no battery state.
- **Fix:** Only running radios are roots. A link selects a frame within its event and pans there; an event
  shorter than the replay step may have none, and the page then says so. The other texts state what they
  measure.
- **Test:** tests/browser/report_verdict.test.js and report_command_post.test.js.

# The page understated ages after a sleep with a clock step

- **Found by** a model, as tester (K14).
- **Symptom:** After 600 s of sleep during which the wall clock went back 590 s, entries were 10 s older, and live.
- **Cause:** The monotonic clock stops in a sleep, so a page has no clock that measures it.
- **Fix:** It can detect one: the two clocks disagree, or the page becomes visible and gets no response in 2 s. Entries from earlier
  requests are then stale, and their ages and radii are marked as lower bounds.
- **Test:** "after a sleep with wall_step_ms" in tests/browser/map_aging.test.js, and "after a step of the wall clock" in map_faults.test.js.
- **Cost:** After any sleep, nobody is live until the next response.

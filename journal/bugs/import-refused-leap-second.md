# `import` refused a recording with a leap second

- **Found by:** A model, as tester.
- **Symptom:** A point at `23:59:60Z` ended the import with status 2.
- **Cause:** The date library accepts seconds up to 59.
- **Fix:** It counts as the next second, and the repeated time is interpolated.
- **Test:** `ImportTimes.KeepsThePointOfALeapSecond`.
- **Cost:** None.

# `--incident-start` refused valid ISO 8601 times

- **Found by:** A model, as tester.
- **Symptom:** `06:00:00.000Z`, as in the radio's own exports, `06:00-07:00` and `06:00:00-0700` were refused as not ISO 8601.
- **Cause:** Only two forms were parsed.
- **Fix:** Seconds, a fraction of zero, and the colon and minutes of the offset are optional.
- **Test:** `IncidentStartTest`.
- **Follow-up:** Another model found that the fix refused fields of one digit, as in `-7:00`. They are accepted again.
- **Cost:** None.

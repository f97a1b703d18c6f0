# A clear took effect after the page said that it cannot

- **Found by** a model, as tester (clients 4, and a second tester of the connectors).
- **Symptom:** After a connection reset, the flag was cleared 4 s after the message. With a slow view request, the
  message came only after 18 s.
- **Cause:** The message relied on the timeout having passed, but appeared for any failure. The view request had a
  timeout of its own.
- **Fix:** Deadline and timeout count from the click. Any failure but status 409 is reported only at the timeout.
- **Test:** "a clear whose connection fails is reported only after its deadline" and "a clear's deadline counts from the
  click, also after a slow view" in tests/browser/map_faults.test.js.

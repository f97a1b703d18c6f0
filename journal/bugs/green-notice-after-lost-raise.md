# The page showed a green notice after a failed or lost raise

- **Found by** a model, as tester (map 3, 4 and 13).
- **Symptom:** The only status was "Another radio has received your clear." The dialog kept its error, with exception
  text, after a late raise had been echoed.
- **Cause:** The page showed `own_status` as it came, which describes an older request in these cases.
- **Fix:** `OwnRequest` remembers a raise until a view shows a later clear, and warns while the radio does not hold it.
  The green notice needs a request that the page has seen. The dialog closes once a view shows its request.
- **Test:** "a raise that a restart lost is reported, and not as a received clear", "a failed raise leaves a warning,
  and an old clear no notice" and "the dialog closes when a raise that timed out takes effect" in
  tests/browser/map_faults.test.js.

Another model showed that an older clear could still end the warning, if the raise had no GNSS time and so a low
version. The page no longer compares the version of such a raise (map_own_status.test.js).

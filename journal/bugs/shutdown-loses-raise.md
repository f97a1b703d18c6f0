# A raise just before SIGTERM reached nobody

- **Found by** a model, as tester.
- **Symptom:** 9 of 108 raises that preceded an orderly shutdown appeared on no other map.
- **Cause:** The shutdown ended at `sent`, or after 2 s, and a single frame can collide. A TAK sender also ended without
  a view of its last period.
- **Fix:** `NodeHost` keeps running until the echo, for at most 20 s, and logs a request that has none. A second signal ends
  that wait. `CotSender` sends one more view if a flag has changed. It allows 3 s, since a tester showed that 1 s cut
  the view off on a new TCP connection.
- **Test:** `test_shutdown_repeats_a_raise_until_its_echo` in tests/daemon/test_emergency.py, and
  `test_shutdown_sends_a_raise_from_the_last_period` in tests/daemon/test_cot.py. Among 24 processes with 10% loss, six radios at
  a time raised and got SIGTERM: 2 of 36 raises were lost before the fix and none after it, over both protocols.
- **Cost:** Those shutdowns took up to 7.3 s instead of 2 s. A radio with an unechoed request and no neighbor takes 20 s.

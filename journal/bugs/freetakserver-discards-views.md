# FreeTAKServer discarded every view on a slow link

- **Found by** a model, as tester (clients 6).
- **Symptom:** At 5 Mbit/s, no event of 24 periods arrived, and the server disconnected 12 times.
- **Cause:** Its `ClientReceptionHandler` parses what it has after 1 ms without input, and segments ended inside events.
- **Fix:** `CotStream` sends each event with `MSG_EOR` and `TCP_NODELAY`, so each has its own segment.
- **Test:** `test_each_event_has_its_own_segment` in tests/daemon/test_cot.py.
- **Cost:** About three times as many TCP segments.

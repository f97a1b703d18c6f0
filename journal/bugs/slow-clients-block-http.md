# Slow HTTP clients blocked emergency requests and the shutdown

- **Found by** a model, as tester (clients 11 and 12).
- **Symptom:** Ten slow clients made every PUT time out. One delayed the exit by 47 s, and its PUT got 202 but was
  discarded. A request that came 1.5 s after its handshake got no response.
- **Cause:** Each connection held one of ten threads without a limit on its total time. The first-byte timeout was 1 s,
  to free those threads. The 202 preceded the handover to the protocol.
- **Fix:** Sockets are asynchronous, and cpp-httplib only parses and serializes. A request has 30 s to arrive. The 202
  follows the handover. A shutdown refuses new requests with 503, and first stores and sends the last one. A failed
  `accept` is retried, and `TCP_USER_TIMEOUT` frees the event stream of a vanished client.
- **Test:** `test_slow_clients_delay_no_request`, `test_request_may_arrive_seconds_after_the_handshake` and
  `test_shutdown_stores_an_accepted_request_and_waits_for_no_client` in tests/daemon/test_http.py.
- **Cost:** The exit can take 2 s longer.

Another model found that the first version counted a closed event stream for 2 s. The server now checks the streams
before each request (`test_closed_event_stream_frees_its_slot_at_once`).

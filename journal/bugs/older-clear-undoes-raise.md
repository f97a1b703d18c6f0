# An abandoned DELETE undid a later PUT

- **Found by** a model, as tester (clients 1, load 4).
- **Symptom:** After a pause of the radio, the flag was clear although the last request was a PUT with status 202: 71 of
  450 trials.
- **Cause:** Ten pool threads took the queued connections in any order.
- **Fix:** `BoundedHttpServer` serves all sockets on one thread. It first collects every request that the kernel holds,
  and then orders them by the arrival time in `TCP_INFO`, with the handshake order for ties. A DELETE that arrives after
  a PUT on a newer connection gets 409.
- **Test:** `test_queued_requests_apply_in_order`, `test_raise_on_a_preconnected_socket_follows_an_earlier_clear` and
  `test_clear_that_the_network_delayed_past_a_raise_is_refused` in tests/daemon/test_http.py.
- **Cost:** A DELETE on a connection that was opened in advance can need a retry, unless it states `raise_count`.

The handshake order alone is wrong for browsers, which open connections in advance. The arrival order alone is wrong if
the network delays an abandoned request. A PUT that is delayed in that way still applies: the raise wins.

Another model broke the first version with 140 queued polls: the limit of 128 connections left the DELETE in the listen
queue. Requests other than GET now wait until that queue has been read.

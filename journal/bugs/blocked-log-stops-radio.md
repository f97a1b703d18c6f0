# A blocked log stopped the radio at its emergency request

- **Found by** a model, as tester (clients 3, flags F8).
- **Symptom:** With Ctrl-S on its terminal, a radio answered PUT with 202, sent nothing, and ignored SIGTERM.
- **Cause:** The protocol's thread wrote the log under the node's mutex, which the request's 5 s timeout needed too. The
  `listening on` line blocked in the same way.
- **Fix:** `BackgroundWriter` writes both streams on their own threads, and the exit waits at most 1 s for each. The
  timeout has its own mutex.
- **Test:** `test_blocked_output_stops_neither_the_flag_nor_the_exit` in tests/daemon/test_http.py.
- **Cost:** Log lines beyond 64 KiB are dropped and counted while the stream is blocked.

spdlog's asynchronous logger was not used, because it joins its blocked thread at the exit.

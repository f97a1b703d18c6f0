# HTTP/1.0 clients were refused, or got chunk sizes in the event stream

- **Found by** a model, as tester.
- **Symptom:** `GET /health HTTP/1.0` without `Host`, as health checkers send it, got 403. `/api/events` was chunked, which HTTP/1.0 lacks.
- **Cause:** The server ignored the request's version.
- **Fix:** HTTP/1.0 may omit `Host`, which no browser does, and gets a stream without chunks.
- **Test:** `test_http_1_0_needs_no_host_and_gets_no_chunks` in tests/daemon/test_http.py.
- **Cost:** None.

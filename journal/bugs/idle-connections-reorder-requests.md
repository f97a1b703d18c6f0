# With 128 idle connections, an older DELETE undid a PUT

- **Found by** a model, as tester.
- **Symptom:** After a pause, both got 202 and the flag was clear.
- **Cause:** Any queued request protected idle connections from eviction, so the DELETE stayed in the listen queue.
- **Fix:** Only a queued GET protects them, since only that frees a slot without waiting for the listen queue.
- **Test:** `test_idle_connections_do_not_reorder_requests` in tests/daemon/test_http.py.
- **Cost:** At the connection limit, a PUT or DELETE can close the oldest idle connection.

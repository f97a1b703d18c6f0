# The HTTP parser's errors had no JSON body

- **Found by** a model, as tester (clients 18).
- **Symptom:** Statuses 400, 414 and 416 had no body, and a PUT with a body of 40 KB was applied.
- **Cause:** The server set no error handler, and ignored `Content-Length`.
- **Fix:** Error and exception handlers add the body. A `Content-Length` above 32 KiB gives 413.
- **Test:** `test_bad_request_gets_a_json_error` in tests/daemon/test_http.py.

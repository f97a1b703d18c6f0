# The Host check accepted a foreign name with an escaped NUL

- **Found by** a model, as tester (clients 19).
- **Symptom:** `Host: localhost%00.example.invalid` got status 200.
- **Cause:** The library decodes percent escapes in headers, and returns values as C strings. An escaped colon also
  ended the name.
- **Fix:** The check reads the whole value, refuses a NUL, and removes only a numeric port.
- **Test:** `test_bad_request_gets_a_json_error` in tests/daemon/test_http.py.

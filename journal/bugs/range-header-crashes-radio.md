# One Range header crashed the radio

- **Found by** a model, as tester (clients 15).
- **Symptom:** SIGSEGV for a `Range` header with 8,100 digits, if threads had 2 MiB of stack.
- **Cause:** cpp-httplib 0.11 matches that header with a recursive `std::regex`, before any handler runs.
- **Fix:** `HttpCodec` removes the header, which the server ignores anyway, before the library parses the request.
- **Test:** `test_long_range_header_needs_no_large_stack` in tests/daemon/test_http.py.

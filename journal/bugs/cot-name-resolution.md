# The name of a TAK server stopped the radio or its output

- **Found by** a model, as tester (clients 14, connectors 2).
- **Symptom:** A name that did not resolve at the boot gave exit status 2. `localhost` with an IPv6 address never
  reached an IPv4 server.
- **Cause:** The name was resolved once, in the constructor, to its first address.
- **Fix:** The sender resolves it in the background for each new connection, keeps the last result, and tries all
  addresses. Other options prefer an IPv4 address.
- **Test:** `test_radio_runs_although_the_server_name_does_not_resolve` in tests/daemon/test_cot.py.
- **Cost:** A misspelled name now gives a warning in the log instead of status 2.

A model's review then found that the exit joined Asio's lookup thread, so a silent name server delayed SIGTERM. The lookup now
runs on a detached thread (`ANameLookupDoesNotDelayTheExit` in tests/daemon/network_fault_test.cpp).

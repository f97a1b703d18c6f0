# Some TAK servers got only pings

- **Found by** a model, as tester.
- **Symptom:** No alert reached a server whose idle timeout was below the period, or one that closed its own direction.
- **Cause:** A connection's first view waited a whole period, and the end of the input reset the connection.
- **Fix:** The first view follows the ping after 1 s. At the end of the input, another ping tests whether the server still reads.
- **Test:** `test_first_view_does_not_wait_for_a_period` and `test_server_may_close_its_own_direction` in tests/daemon/test_cot.py.
- **Cost:** One ping when a server closes a connection.

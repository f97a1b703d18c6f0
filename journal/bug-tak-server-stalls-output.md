# A slow or stalled TAK server got alerts late or never

- **Found by** a model, as tester (clients 9 and 10, K11 c and e).
- **Symptom:** A slow reader got live events 169 s after a radio died. A server that stopped reading one connection
  never got an alert, and one that rebooted got it after 85 s.
- **Cause:** Views accumulated in the server's receive buffer, which TCP acknowledges. A connection with a closed window
  was kept without a limit.
- **Fix:** For a server that answers pings, each view waits for the pong after the previous one. A stalled connection is
  replaced if a changed flag may be unread.
- **Test:** `test_no_view_is_sent_before_the_server_has_read_the_last` and
  `test_emergency_replaces_a_stalled_connection` in tests/daemon/test_cot.py.
- **Cost:** After such a reconnect, a server that resumes the old connection reads old events after new ones. The next
  period corrects them.

**Still open.** A sender cannot recall bytes that the server's host has acknowledged: Linux delivers them even after a
reset (`test_unread_alert_does_not_outlast_a_restart`, an expected failure). Without pongs it cannot count them either,
since a receive window does not state the buffer's size.

Another model broke the first version twice. TAK Server's optional rate limiter drops a ping within 5 s of the last,
which stalled the views, so pings are now 5.5 s apart. A second stalled connection was kept; it is now replaced too,
after a timeout that grows by three periods each time.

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
reset (`test_unread_alert_does_not_outlast_a_restart`, an expected failure). Waiting for the old connection
instead would withhold an alert from a server that never reads it again (K11 e).

Another model broke the first version twice. TAK Server's optional rate limiter drops a ping within 5 s of the last,
which stalled the views, so pings are now 5.5 s apart. A second stalled connection was kept; it is now replaced too,
after a timeout that grows by three periods each time.

## Servers that answer no ping

A half-close is a read receipt that any server gives: it closes its side after the last event. The sender uses it once the receive
window has shrunk by more than two views, and then for each view while the server stays slow
(`test_slow_server_without_pongs_gets_one_view_per_connection`).

**The first backlog remains** (`test_slow_server_without_pongs_gets_no_backlog`). Linux advertised a constant 64 KiB until 52 KB
were unread, so a reader at a third of the output rate fell up to 84 s behind once. Half-closing every connection would prevent
that, but would end the output to any server that accepts only one connection.

One pong, such as a forwarded one, made the sender wait for the next without a limit. It now reconnects after 120 s
(`test_one_forwarded_pong_does_not_stop_the_views`).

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

That left a first backlog, since Linux advertised a constant 64 KiB until 52 KB were unread. Half-closing every connection would end the output to a
server that accepts only one, such as `nc -l`. By its source, FreeTAKServer would also stall all its clients for 4 s each time. So `CotProbe` first tries a
half-close on a second connection. If the server closes that within 2 s, every connection is drained after 5.5 s
(`test_server_without_pongs_gets_no_view_before_it_has_read_the_last_six`, `test_server_that_accepts_one_connection_keeps_it`).

Five radios, a period of 1 s, 240 s, and a reader at a third of the output rate:

| server | worst lateness before | after |
|---|---|---|
| Serves connections concurrently | 84 s | 7 s |
| Serves one at a time | 82 s | 84 s |
| Closes its own direction | 141 s | 141 s |

The cost is a new connection every 6 s for a fast server without pongs, and one probe per connection otherwise, which stalls FreeTAKServer once. The
mock of K11 c accepts exactly two connections, so it now takes the probe for the restarted sender, and ends with an error. With an accept loop it shows the open bug above.

A model then found two regressions. Each drain moved to the next address of the server's name, which caused gaps of 16 s if that was unreachable; the
address is now kept (`NetworkFaultTest.TheConnectionAfterADrainKeepsTheAddress`). A server that keeps only its newest connection, or accepts three a minute, lost
views again and again. Such a failure now suspends regular drains until [further probes](tak-restart-ends-drains.md) succeed
(`test_server_that_replaces_a_connection_gets_one_probe`), so it costs one gap.

**Still open** (`test_slow_server_that_fails_the_probe_gets_no_backlog`), with no fix possible:

- A server that serves one connection at a time sends the same segments as one that accepts only one, until the sender ends its output. For the second, that
  ends all output.
- A server that has closed its own direction can give no receipt, and below 52 KB a slow one sends the same segments as a fast one.

**A limit on the send rate failed.** A prototype doubled the interval of views, up to 16 periods, whenever the window showed a backlog. Five radios, a period of 1 s, 400 s:

| server | worst lateness | with the limit | final interval of views | with the limit |
|---|---|---|---|---|
| Slow, serves one connection at a time | 82 s | 84 s | 3.7 s | 4.7 s |
| Slow, closes its own direction | 242 s | 82 s | 2.6 s | 16 s |
| Fast, closes its own direction, stalls once for 60 s | 59 s | 59 s | 1 s | 16 s |

The first backlog still exceeds the 60 s of a live entry, since it is invisible until it is that large. The limit ends the later one of a half-closed server. But no
signal shows when to lift it, so after one stall a fast server's markers are stale for 13 of every 16 s. The prototype was discarded.

At its exit, the sender also skipped the last view if a pong or a drain was pending. It now opens a new connection for it
(`test_shutdown_sends_a_raise_to_a_server_that_owes_a_pong`).

One pong, such as a forwarded one, made the sender wait for the next without a limit. It now reconnects after 120 s
(`test_one_forwarded_pong_does_not_stop_the_views`).

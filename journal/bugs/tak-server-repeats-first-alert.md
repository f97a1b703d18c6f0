# TAK Server repeated an alert's first position

- **Found by** a model, as tester (clients 5).
- **Symptom:** By the server's source, a walker's alert kept returning to a point 385 m off, with a `ce` of 209 m.
- **Cause:** `RepeaterService` (5.7-RELEASE-14) keeps the first event of a uid that matches one of its XPath tests, and
  renews its times. The built-in tests and those of the example configuration compare `detail/emergency/@type` with six
  strings, among them `911 Alert`.
- **Fix:** The type is `911`. ATAK's `EmergencyDetailHandler` raises an alert for any type, and documents this one. The
  sender repeats its alerts itself.
- **Test:** `test_each_alert_behind_tak_server_contains_a_moving_person` in tests/daemon/test_cot_server.py applies that rule to a real radio's
  output, until the walker has left the first alert's circle. No real server or client was run.
- **Cost:** A client that joins after the sender has died gets no alert from the server.

Cancelling before each update, or alternating two uids, was rejected: clients would announce the end of a running
emergency in each period, and the server's thread pools can swap the two events. The tester's model repeats every
`b-a-o-tbl` event, so it still reports the bug.

A second model read `RepeaterService` again: only the XPath tests select what it repeats. No output suits the tester's model as
well. It needs a new uid or a cancellation whenever the person leaves `ce`, which is the rejected design.

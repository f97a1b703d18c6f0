# Two incidents with one start time shared their TAK uids

- **Found by** a model, as tester (connectors 3).
- **Symptom:** One incident's sender cancelled the other's active alert, and a marker jumped by 22 km.
- **Cause:** A uid held only the start time and the radio number.
- **Fix:** It also holds 32 bits that are derived from the key.
- **Test:** `test_incidents_with_one_start_have_distinct_uids` in tests/daemon/test_cot.py.
- **Cost:** Markers from before the upgrade must be removed in the clients.

Another model showed that this orphans an active alert at an upgrade or a change of the key, and that TAK Server then
repeats it without end. A clear therefore also cancels the uids of earlier releases.

Bits from the origin and the radio count alone still collided for two meshes with one scenario. They now include the key again,
and the sender stores its prefix, so that it can move its alerts to the uids of a new key. Without that file, a new
key and another incident are the same input. The sender then assumes another incident: an orphaned alert is visible, and a
wrong cancellation is not. Tests: `test_incidents_that_differ_only_in_key_have_distinct_uids` and
`test_alert_outlasts_a_change_of_the_key`.

Keeping the old prefix was tried first. A tester showed that a replacement sender then had other uids, and that a raise under a
time that was ahead outranked every clear under the new key. `AfterAChangeOfTheKeyAnAlertMovesToTheNewUidAndAnyClearCancelsIt` covers both.

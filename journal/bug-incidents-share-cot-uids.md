# Two incidents with one start time shared their TAK uids

- **Found by** a model, as tester (connectors 3).
- **Symptom:** One incident's sender cancelled the other's active alert, and a marker jumped by 22 km.
- **Cause:** A uid held only the start time and the radio number.
- **Fix:** It also holds 32 bits that are derived from the key.
- **Test:** `test_incidents_with_one_start_have_distinct_uids` in tests/daemon/test_cot.py.
- **Cost:** Markers from before the upgrade must be removed in the clients.

Another model showed that this orphans an active alert at an upgrade or a change of the key, and that TAK Server then
repeats it without end. The bits now come from the origin and the radio count, and a clear also cancels the uids of the
earlier format.

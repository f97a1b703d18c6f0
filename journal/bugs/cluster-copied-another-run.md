# Hosts copied the records of another run

- **Found by:** A model, as tester (operator 6, and a lead on the replicator).
- **Symptom:** After a whole run, every host exited 2 without a report. An exception also ended the copying
  silently.
- **Cause:** The listing of records did not identify its run, and the copy task caught nothing.
- **Fix:** Hosts copy only from peers with the same start time, and a work directory of another run is refused
  before the join is stored. A failed copy is logged and retried.
- **Test:** `test_records_of_an_earlier_run_are_not_copied` and `test_copying_continues_after_a_failure` in
  tests/cluster/test_records.py.

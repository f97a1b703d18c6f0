# After a boot, a radio blamed its GNSS receiver and showed a full battery

- **Found by** a model, as tester (a minor fault of the map report, and a second tester of the connectors).
- **Symptom:** "No GNSS fix" appeared for 10 s despite a fix. A radio at 30% stated the runtime of a full battery while
  the medium was paused.
- **Cause:** `no_gnss` also stood for a missing report. The battery share starts at 1.
- **Fix:** A missing report is `no_report`. Until the first reading, the runtime is `null` and the metric NaN.
- **Test:** `StatusBlamesNoWorkingReceiverForAMissingReport` in tests/protocol/clock_fault_test.cpp, and
  tests/daemon/test_own_status.py.

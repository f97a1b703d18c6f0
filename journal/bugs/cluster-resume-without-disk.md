# A common restart failed if one host had lost its records

- **Found by:** A model, as tester (tester of the cluster fixes, 1, 2 and 5).
- **Symptom:** That host raised a cleared flag again or, as host 0, started another run. After a rejoin, a
  truncated file or a run of 2 s out of 20 s passed.
- **Cause:** It asked for its records only before any peer had resumed, and heartbeats did not state a
  resumable run. Any gap before a join counted as an outage.
- **Fix:** A host also fetches its records at the join, and host 0 defers to a majority that can resume. A
  join states the last second recorded before it, and half of the seconds must be recorded.
- **Test:** `test_first_host_without_its_disk_resumes_with_its_checkpoints` in tests/cluster/test_rejoin.py;
  `RunReplayTest.RejoinHidesNeitherATruncatedFileNorARunThatMostlyDidNotHappen`.

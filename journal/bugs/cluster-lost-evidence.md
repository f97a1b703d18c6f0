# `cluster` reported correct maps as wrong

- **Found by:** A model, as tester (operator 7 and 11).
- **Symptom:** False `ordering` violations after a rejoin without the disk, "a flag that was never raised"
  after a host loss, and false `staleness` violations after a stopped command was terminated.
- **Cause:** The storage loss was not recorded, emergency requests were not sent to the peers, and the records
  in the medium's pipe were dropped on an interrupt.
- **Fix:** The first two are recorded, and the medium keeps a spool that the next start imports. Draining the pipe on
  an interrupt came first, but did not cover SIGKILL.
- **Test:** tests/cluster/test_rejoin.py; `RealTimeChannelTest.EmergencyLogEntryReachesThePeers`.

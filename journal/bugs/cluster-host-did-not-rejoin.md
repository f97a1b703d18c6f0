# A restarted host did not rejoin

- **Found by:** A model, as tester (operator 8 and 12).
- **Symptom:** No radio started if the wall clock was ahead, or if all hosts restarted and one was lost.
  Radios that were paused at their boot survived the command and kept its lock.
- **Cause:** The medium derived the end from its own wall clock. Only host 0, with all peers, could set a
  timebase. SIGSTOP could reach a child before its `prctl` and `closefrom`.
- **Fix:** The end comes from the joined timebase. A majority resumes a recorded run; a minority does not,
  since it may only be cut off. `ChildProcess` waits until the child has closed its inherited files.
- **Test:** tests/cluster/test_rejoin.py; `ChildProcessTest.ChildThatIsStoppedAtOnceHasClosedTheParentsFiles`.

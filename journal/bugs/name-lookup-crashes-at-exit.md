# A name lookup that failed during the exit could crash the radio

- **Found by** CI: `ANameLookupDoesNotDelayTheExit` failed under the sanitizers, in 33 of at most 1,500 reruns on a loaded machine.
- **Symptom:** A segmentation fault after `main` had returned.
- **Cause:** The detached lookup thread threw `asio::system_error`. Its constructor calls the error category for the message,
  and the exit had already destroyed that static object.
- **Fix:** The thread returns the error code, and the sender's own thread formats it. The other detached threads (gpsd's
  connection, the alert history, blocked output) call no object with a static destructor.
- **Test:** `ANameLookupThatFailsDuringTheExitKeepsTheExitStatus` in tests/daemon/network_fault_test.cpp ends the lookup after
  all static destructors. Without the fix it fails on each run of the sanitizer build; the release build leaves the object usable.
- **Cost:** None.

# A position that the receiver marked as invalid stayed live

- **Found by:** a model, as tester of the connectors.
- **Symptom:** With gpsd 3.22, a walker without a fix was live, 297 m off with a radius of 107 m, and `/health` was 200.
- **Cause:** gpsd derives a 3D fix from GGA's satellite count and altitude, and its report omits the status for both a
  fix and none.
- **Fix:** The radio also reads the receiver's sentences, and refuses a report at a position that one of them marks as
  invalid, estimated, manual or simulated. gpsd's NMEA mode would not do: it derives sentences from binary packets, with
  quality 0 for an unknown status.
- **Test:** `InvalidFixesTest` and `test_position_that_the_receiver_marks_as_invalid_is_no_sample`.
- **Follow-up:** Another model found that a chained gpsd then reports its receiver twice. The duplicates are ignored
  (`AChainedGpsdIsNoSecondReceiver`).

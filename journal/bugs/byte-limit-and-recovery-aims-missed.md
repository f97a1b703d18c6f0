# The reference shift exceeds its byte limit, and recovery misses its aims

- **Found by:** The measurements in [guarantees](../../docs/guarantees.md) (K29 and K30).
- **Symptom:** 14 hours on flat ground take more than 120 bytes per radio per minute. Restarts, heals and flags take longer at p99 than their aims, though less than the promised 120 s.
- **Cause:** Not traced to one change. [Gossip](../gossip-reports.md) lists the regressions.
- **Fix:** **None, and none was tried:** correctness came first, and its fixes add bytes.
- **Test:** `ExpectedFailureAccuracyTest.TrafficKeepsItsLimitOnFlatGround`. No test has the recovery aims, which are not promises.

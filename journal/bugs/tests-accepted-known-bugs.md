# Tests accepted known bugs, or ran only passing seeds

- **Found by:** A model that compared the tests with the promises and the history (K32 to K37).
- **Symptom:** All tests passed while flags were undone and promises failed on other seeds.
- **Cause:** Each test had been narrowed to what the product did.
- **Fix:** The strict versions below. Those that fail are marked as expected to fail.

| weakness | strict version |
|---|---|
| K32: one seed of each fault scenario | `FaultSeedTest` runs ten |
| K33: 2,000 radios only on the tuning seed | `LargeRosterTest.TwoThousandRadiosKeepEveryPromiseInASecondDeployment` |
| K34: `slotted` ran 6 of 15 fault scenarios | `FaultSeedTest` runs all |
| K35: random histories excused lost raises, and checked no clear after a restart | `ExpectedFailureFlagTest`; `AcknowledgedClearSurvivesARestartInRandomHistories` |
| K35: recovery was timed from the end of a lockout | `ExpectedFailureClockTest.MapsAreLiveAMinuteAfterALargeCorrection` |
| K35: a full disk could lose shown positions | `StorageFaultTest` |
| K36: no check of a late clear, and none of an undone flag after its subject's storage loss | `FlagCheckerTest`. The second fires in none of about 800 fault search seeds |
| K36: a grace period in `ordering` | [Removed](scorer-excused-older-positions.md) |
| K36: no check of the traffic after a fault | `TrafficRecoveryTest`: 2% more than without a blackout, and 2% less with `slotted` |
| K37: fixes without a test | [Added](fixes-without-regression-tests.md) |

**Not done.**

- The random histories require a clear after a storage loss only if a radio with GNSS time echoed it. Requiring every acknowledged one fails
  36 of 400 seeds, all with [replaced storage](flags-after-storage-loss.md).
- The scorer does not require a request to arrive if its subject lost its storage before any map showed it.
- `fuzz` does not compare the traffic, since that needs a second run of each seed, and five more minutes.
- `TestMesh` has no preamble lock or signal strength error; the simulator has both. The sanitizers skip `tests/faults`.

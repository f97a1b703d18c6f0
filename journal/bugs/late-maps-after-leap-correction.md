# More maps are late after a leap correction

Fixed for the default protocol, and open for `slotted`. Found by a model, as tester. A regression from [step-on-base-from-wrong-time.md](step-on-base-from-wrong-time.md).

**Symptom.** 16 radios over five hops, with 15% loss, correct 18 s together. The table gives the runs in which no second from 45 to 60 s later had all entries live.

| build | default | `slotted` |
|---|---|---|
| 81be83c | 0 of 600 | 58 of 600 |
| With a new chain at each clock step | 3 of 600 | 113 of 600 |
| The same without correction frames | 2 of 600 | 113 of 600 |
| The same, and `slotted` sends its first anchor twice | 3 of 600 | 108 of 600 |
| With the chain and its bases kept across the correction | 1 of 400 | 34 of 400 |

**Cause.** All radios send anchors instead of steps, and `slotted` repairs lost anchors more slowly.

**Fix.** One leap-second correction keeps each chain and its bases. The wait of 20 s after a boot keeps a subject from repeating their times. A base gets its time error
level, and the next step removes it. Logged steps are still dropped, since they have the wrong time (`TimeReuseTest.ChainsContinueAcrossALeapCorrection`,
`TwoLeapCorrectionsBetweenTwoReportsMisplaceNobody`).

| build | default, 600 seeds | `slotted`, the same | `slotted`, 3,000 other seeds |
|---|---|---|---|
| 81be83c | 0 | 58 | 211 |
| With a new chain | 3 | 107 | |
| **With the bases kept** | 0 | 89 | 389 |
| The same, and logged steps get the level | 1 | 70 | 279 |
| The same, and `slotted` forwards them at once | | 88 | 395 |

**Not fixed.** In `slotted`, a step that was lost just before the correction now takes an anchor. The fourth row was rejected because it
fails `TimeCorrectionTest` with the default protocol, and still does not reach the first. The last two rows were measured before the following repair.

**Regression,** found by a model before the fix was merged. A step could end in the cycle of the last report, and `slotted` then made that report again as another
anchor: 453 of 4,000 random runs, of both protocols, showed a fix that was never reported. Each step now drops the waiting samples (`LeapCorrectionInAnyPhaseRepeatsNoReport`).
The same runs, with six radios, staggered and repeated corrections, restarts and storage losses, then had no wrong fix, and no live entry with a wrong radius or age.

**Test.** `ExpectedFailureClockTest.SlottedMapsOfFiveHopsAreLiveAMinuteAfterALeapCorrection`.

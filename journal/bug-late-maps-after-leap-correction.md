# More maps are late after a leap correction

Open. Found by a model, as tester. A regression from [bug-step-on-base-from-wrong-time.md](bug-step-on-base-from-wrong-time.md).

**Symptom.** 16 radios over five hops, with 15% loss, correct 18 s together. The table gives the runs in which no second from 45 to 60 s later had all entries live.

| build | default | `slotted` |
|---|---|---|
| 81be83c | 0 of 600 | 58 of 600 |
| With a new chain at each clock step | 3 of 600 | 113 of 600 |
| The same without correction frames | 2 of 600 | 113 of 600 |
| The same, and `slotted` sends its first anchor twice | 3 of 600 | 108 of 600 |
| With the chain and its bases kept across the correction | 1 of 400 | 34 of 400 |

**Cause.** All radios send anchors instead of steps, and `slotted` repairs lost anchors more slowly.

**Not fixed.** The last row is not safe as it is: it forwards steps with the wrong time, and a base would need a time error that a step then
removes. It would also only halve the count.

**Test.** `ExpectedFailureClockTest.SlottedMapsOfFiveHopsAreLiveAMinuteAfterALeapCorrection`.

# With scarce airtime, a restarted radio showed the first answer instead of the newest

**Found by** a model as tester; see [answers starved of airtime](answers-starved-of-airtime.md).

**Symptom.** Among six radios with flags at `budget.airtime=0.0012`, 41 of 200 seeds violated `ordering` after two storage losses.

**Cause.** Any newer track released the position. With scarce airtime each neighbor has missed other reports, and the holder of the newest one gets an answer out only about once a minute,
because flag frames come first. Its answer was dropped after two cycles, and half of the queries were sent at low power, which is no evidence.

**Fix.** Each newer track needs six further queries, which all use full power. An answer stays queued for 24 cycles. An overheard query counts a third. If a neighbor has caught up, the tracks of those that have not are no evidence.

**Test.** `ScarceAirtimeOrderingTest.HolderWithTheSmallestAirtimeBudgetAnswersDespiteFlags`.

| variant | seeds of 100 with `ordering` |
|---|---|
| Before | 20 |
| Only full power; only the longer queue | 22; 19 |
| Full power and six further queries | 11 |
| Those and the longer queue | 0, but 5 of 200 instead of 1 among four radios at 0.002, where the two restarted radios answered each other |
| All rules | 0 of 200 in both cases |

**Cost.** Positions are late instead. At 0.0012 all seeds have late ones (173 of 200 before). At 0.002, 5 of 100 have them without flags (none before), and 136 of 200 with flags (76 before).
At 0.005, a tester's scenario with four restarts among five radios is about 22 s late on 57 of 60 seeds (none before). Limiting the rules to budgets below 0.0045 removed that, but 2 of 20 seeds then violated `ordering`.
Intact storage at 0.002 gains: 24 of 30 seeds were late, and now none is.

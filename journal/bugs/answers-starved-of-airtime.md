# With a small airtime budget, last known positions were late or older

**Found by** models as testers, at a `budget.airtime` of 0.005 or less.

**Cause.** Relay and gossip frames precede the contention slots, and spent each token as it accrued. Queries and answers then never fitted.

**Fix.** While a query or an answer is waiting, the other frames for neighbors leave it the airtime of 32 bytes.

**Test.** `StorageLossOrderingTest.HolderWithASmallAirtimeBudgetAnswers`.

| one restart with old storage among 4, 6 and 20 radios, 12 seeds each | runs with `ordering` | with vanished entries |
|---|---|---|
| `budget.airtime=0.0012`, before | 5 | 35 |
| 0.002, before | 3 | 22 |
| Both, after | 0 | 0 |

**Cost.** Under such a budget, forwarding waits for the answers. The default budget holds 1.5 s of airtime, of which this reserves 16 ms.

**With flags,** the tester's script still showed an older position in 2 of 8 runs. A relay repeats its own notice in each contention phase until one of its relay frames has
carried it, and those repeats left no airtime for that frame or for answers. If the bucket cannot hold a full frame, one repeat now suffices. The catch-up then also follows its rules for overload.

| two storage losses among four radios, with flags, at 0.002 | seeds of 200 with `ordering` |
|---|---|
| The reserve alone | 67 |
| The rules for overload, and answers before retries | 60, mostly at the 600 s timeout |
| Those, and answers wait for a full bucket (not applied) | 60 |
| One repeat of the notice | 8 |
| One repeat, the rules for overload, and answers before retries | 0 |

`ScarceAirtimeOrderingTest` covers it, and the tester's script passed ten of ten runs.

**Still open.** In that case 65 of the 200 seeds have late positions. The `ordering` violations at 0.0012 [were fixed later](intermediate-track-with-scarce-airtime.md). `slotted` is still late at 0.002 among 20 radios.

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

**Still open.** Flag frames have priority, so with flags and two storage losses among four radios, 3 of 12 seeds still violate `ordering` at 0.002. `slotted` is still late at 0.002 among 20 radios.

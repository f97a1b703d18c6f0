# With little airtime, flags waited for minutes

**Found by** a model, as tester, with four real radios and `budget.airtime = 0.002`.

**Symptom.** After a restart with old storage, a dead radio's raise was missing for over 180 s, although a neighbor showed it.

**Cause.** A flag or table frame needs airtime for 32 bytes. Shorter slotted frames always took it first.

**Fix.** While such a frame waits for airtime, only own reports may use any.

**Test.** `SmallAirtimeTest`, in which 3 of 10 seeds failed before.

**Cost.** On such a budget, relayed positions get only what summaries leave.

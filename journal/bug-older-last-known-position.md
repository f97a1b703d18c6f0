# A restarted radio showed an older last known position than its neighbor held

**Found by** the fault search (K4, K5), and traced by a model as tester. **It is only partly fixed.**

| cause | fix |
|---|---|
| Storage under 120 s old was trusted, but may be a backup | It needs answers or queries too |
| A lossy radio took no neighbor for steady | Only a first run does so |
| Below 1% of charge, a radio sent no query or answer | Both may use that charge, in both protocols |
| A holder that arrived after the catch-up was not asked | Each new neighbor is queried |
| A track was shown although a newer one had arrived during its sync | It is skipped |
| After a mass restart, one old track was sent about 150 times, and the newer one 30 times | Corrections precede other replies |

**Tests.** `StorageLossOrderingTest`. The recent backup passed on real processes. It, the lossy radio and the corrections have no test of their own.
With corrections, fault search scenarios 130306, 135249 and 135405 on eight new seeds each fell from 132 to 25 `ordering` violations,
113 to 48 vanished entries and 1,830 to 42 `rebuild` violations, for at most 3% more bytes. Scenario 310781 did not improve much.

**Regressions on the way.** Intact storage was withheld in large rosters and at 10 kbit/s. Large rosters now ask for a confirmation,
and only storage that may be lost needs a reply under overload. With `budget.airtime=0.005`, stored positions are still late.

**Failed attempts,** on six or more seeds per scenario:

| rule | result |
|---|---|
| No release during a backlog | `ordering` from 165 to 16, but 1,700 vanished entries per seed of `overlapping.toml` |
| The same, only if most neighbors have restarted | 13, but 7 of 94 large fault search seeds newly failed on vanished entries |
| An answer for each subject, never silence | With loss bursts of 60 s, 9 violations of 60 became 7, and two more entries vanished |
| `slotted`: a third round of queries; a step without a base blocks | 330 to 325; to 286, with more vanished entries |

The 600 s timeout stays, or a radio that nobody hears would hide a missing person for good.

**Still open** (`ExpectedFailureOrderingTest`): silence still counts as evidence; the query for a new neighbor expires during a GNSS outage; `slotted` does not
ask a witness that returns. If the holder gets the position after its last link, as on seed 135701, no rule helps: the observer receives the same frames
as in a run where nobody has a newer position, in which withholding its own counts as vanished.

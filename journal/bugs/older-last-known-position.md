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

**Tests.** `StorageLossOrderingTest`. `RecentStorageEvidenceTest` covers the recent backup, and `LossyRadioWaitsForItsSteadyNeighbor` the lossy radio. The corrections have no test of their own.
With corrections, fault search scenarios 130306, 135249 and 135405 on eight new seeds each fell from 132 to 25 `ordering` violations,
113 to 48 vanished entries and 1,830 to 42 `rebuild` violations, for at most 3% more bytes. Scenario 310781 did not improve much.

**Regressions on the way.** Intact storage was withheld in large rosters and at 10 kbit/s. Large rosters now ask for a confirmation,
and only storage that may be lost needs a reply under overload.

**Failed attempts,** on six or more seeds per scenario:

| rule | result |
|---|---|
| No release during a backlog | `ordering` from 165 to 16, but 1,700 vanished entries per seed of `overlapping.toml` |
| The same, only if most neighbors have restarted | 13, but 7 of 94 large fault search seeds newly failed on vanished entries |
| An answer for each subject, never silence | With loss bursts of 60 s, 9 violations of 60 became 7, and two more entries vanished |
| During a backlog, no equal track counts from a neighbor that is catching up | On 310781, `ordering` from 1,286 to 1,327 and vanished entries from 93 to 2,026. On 135249, from 2 to 0 and from 3 to 58 |
| `slotted`: a third round of queries; a step without a base blocks | 330 to 325; to 286, with more vanished entries |

The 600 s timeout stays, or a radio that nobody hears would hide a missing person for good.

**Still open** (`ExpectedFailureOrderingTest`): under overload, an equal track from equally old storage and six queries still count as evidence. On 310781, 57% of the frames are lost,
and the newer track is a report from after the restart that reached only part of the mesh. With `slotted`, a witness can get a newer track in the last round before the release (20000786).
See also [late holders](late-holder-not-queried.md) and [one-way links](unheard-queries-counted.md). If the holder gets the position after its last link, as on seed 135701, no rule helps: the observer receives the same frames
as in a run where nobody has a newer position, in which withholding its own counts as vanished.

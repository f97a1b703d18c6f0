# Comparisons of last known positions filled the channel

**Found by** the condition suite. It is a regression of the [fetch of final positions](final-position-not-fetched.md).

**Symptom.** Over ridges, traffic rose by half with the default protocol, and to 3.7 times with `slotted`. `slotted` also cost a quarter more after restarts with lost storage,
and had fewer live entries under the smallest `budget.airtime`.

**Cause.** Each subject that resumed made every radio query all silent subjects. Over ridges one resumes in every round, while a third to a half of the roster is out of reach.
Switching only that trigger off restored the default protocol's traffic. With `slotted`, each restarted radio also announced the positions that its neighbors had just given it, and all of them then queried it.
With scarce airtime, each query suspends forwarding at both ends for 30 s, which silences more subjects.

**Fix.** A radio waits one cycle per compared subject between comparisons. The default protocol counts raised flags separately. `slotted` cannot, so it uses a leaky bucket that allows
three more comparisons, or ten while a silent subject's flag is raised. It waits 120 cycles below a `budget.airtime` of about 0.0045, and ignores the announcements of a neighbor that is recovering.

**Regressions on the way,** found by a model as tester. With a fixed interval, a comparison during a partition delayed the one after it, by up to 18 minutes if most of the roster was switched off.
The 120 cycles at first applied to both protocols and up to 0.007, which delayed a final position by 511 s instead of 35 s. `AbsentRosterFinalPositionTest` and
`SlottedFinalPositionTest` cover both. A [second partition](absent-roster-delayed-final-positions.md) showed a further one. With the default protocol at 0.005, the position takes over 120 s on 3 of 60 seeds, and on 1 at b9750ae.

**Test.** `ComparisonTrafficTest`, and `CatchUpEvidenceTest.OnlyRaisedFlagsAreComparedAfterEachContactAmongManySilentSubjects`.

| bytes per radio per minute | 013f003 | b9750ae | fixed |
|---|---|---|---|
| `ridges-c`, 900 s at a 5 ms lead, seeds 502 to 504 | 582 | 896 | 615 |
| The same with `slotted`, seed 502 | 276 | 1,009 | 338 |
| `restart-old` with `slotted`, seeds 9001 and 9002 | 203 | 249 | 209, before the leaky bucket |

**Cost.** While 200 subjects are silent, a radio compares them only every 17 minutes. The relays' own comparison is unchanged. With `slotted` below 0.0045, a final position without a flag can take 10 minutes.

**Not restored.** Over the hour of `ridges-c` at a 5 ms lead, the traffic is within 10% of 013f003, but the median foot radius is larger on four of five seeds. That has [another cause](ridge-radius-grew.md).

| seed | 502 | 503 | 504 | 505 | 506 |
|---|---|---|---|---|---|
| Bytes at 013f003, and now | 497, 544 | 452, 484 | 558, 591 | 479, 524 | 476, 495 |
| Median foot radius (m) | 228, 967 | 163, 200 | 429, 1,002 | 987, 992 | 175, 414 |

Among 20 radios with `slotted` at `budget.airtime=0.0011` and one restart, 93.4% of the entries were live at 013f003, 91.5% at b9750ae, and about 92% now (30 seeds).
The rest is the [airtime reserved for answers](answers-starved-of-airtime.md): without it the share is 93.7%, but at 0.002 two of 30 runs then violate `ordering` and 16 are late, against none.
A reserve of 6 s instead of 30 s left 6 late.

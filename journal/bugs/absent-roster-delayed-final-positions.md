# Radios that were never switched on delayed final positions

**Found by** a model, as tester, on real processes. It is a regression of the [rate limit on comparisons](comparisons-filled-the-channel.md).

**Symptom.** With `slotted` and six of 180 radios on, a crew got a dead person's final position up to 180 s after its second partition. Among 600, it mostly took over 310 s.
The default protocol was late too, on one of three seeds among 500.

**Cause.** The interval between comparisons grew with the subjects that had never been heard. The first partition then used up the comparisons that the second one needed.

**Fix.** `slotted` counts no more subjects without a track than there are running radios, because only those query.
The default protocol compares the subjects without a track separately, at their former rate.

**Regression on the way.** Not counting them at all raised the traffic of `slotted` from 85 to 187 B per radio per minute, with 1,000 of 2,000 radios off and repeated partitions. Those three runs now equal 6805f4c.

**Test.** `LargeAbsentRosterFinalPositionTest` and `ComparisonRateTest`. On real processes with `slotted`, ten runs of the tester's script took 15 to 45 s.

| `slotted`, six radios on, 20 seeds: delay after the return | roster of 6 | 180 | 600 |
|---|---|---|---|
| 6805f4c | 6 to 31 s | 61 to 171 s | 218 s to over 310 s |
| Fixed | 6 to 31 s | 6 to 27 s | 7 to 33 s |

**Cost.** On `ridges-c` with 300 of 400 radios off (five and three seeds of 1,200 s), traffic rose from 119 to 126 B per radio per minute, and from 60 to 71 B with `slotted`.
With `slotted` and 1,600 of 2,000 off, it rose from 36 to 41 B, and the live share fell from 99.73% to 99.60%. Runs in which every subject has been heard are unchanged.
On 1,000 new fault search seeds, 3 fail before and after, and with `slotted` 21 before and 20 after.

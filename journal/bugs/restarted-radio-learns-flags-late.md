# A restarted radio showed a cleared flag for up to 30 s

**Found by** a model, in 2 of 6 reruns of a script for K11.

**Cause.** A radio sent its first summary 20 to 30 s after its boot, so it depended on hearing a neighbor's.

**Fix.** With stored notices, it sends two or three summaries in the first 9 s.

**Test.** `RestartedObserverGetsAMissedClearWithin10Seconds`, which fails on 013f003.

**Cost.** Up to 75 bytes in each such boot.

**Open.** At 15% loss, the clear still takes over 10 s in 3.4% of 2,000 simulated boots, and at most 25 s. A summary every 1.1 to 1.7 s gave 0.6%. It was
not kept: among four radios it only cut 8 late boots of 300 to 6, and with `budget.airtime = 0.002` it raised the runs with an entry that was not live after 150 s from 24 to 39,
and the longest delay from 40 to 65 s. `RestartedObserverGetsAMissedClearSoonAfterLostSummaries` is the expected failure.

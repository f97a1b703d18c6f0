# A restarted radio showed a cleared flag for up to 30 s

**Found by** a model, in 2 of 6 reruns of a script for K11.

**Cause.** A radio sent its first summary 20 to 30 s after its boot, so it depended on hearing a neighbor's.

**Fix.** With stored notices, it sends two or three summaries in the first 9 s.

**Test.** `RestartedObserverGetsAMissedClearWithin10Seconds`, which fails on 013f003.

**Cost.** Up to 75 bytes in each such boot.

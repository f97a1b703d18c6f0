# A track from before a missed correction was forwarded as live

Found by a model, as tester of recovery, in a random search (K8).

**Symptom.** A radio stored a track under a time that was 200 s ahead, and was off during the correction. It then forwarded the track, and radios
with the right time showed it as live, with an age of 45 s instead of 245 s.

**Cause.** The track's level said that another clock had timed it, but only its stated time decided the status.

**Fix.** A report that arrives with a time error level is stale at any age. One that the radio has timed itself stays live across its own clock step.

**Test.** `TimeReuseTest.StoredTrackWithAnUnknownErrorIsNeverLive`.

**Cost.** A correct track that a restarted neighbor forwards is stale until the subject's next anchor arrives.

# A stale raise absorbed a later one, and its clear then ended both

**Found by** a model, as tester, on real processes.

**Symptom.** Without GNSS time, a subject lost its storage, raised its flag and died. The neighbor that had echoed the raise met a holder of an earlier
raise, and then a holder of that one's clear. No map showed the flag.

**Cause.** The join of two concurrent provisional raises kept only the lineage of the higher clock value.

**Fix.** The newer raise gets a merge mark in its root, and no clear without the mark follows it. A subject that meets the mark adds it to its own
lineage, so its next clear ends the raise.

**Failed attempts.** In two versions, subject and observers replaced each other's notices without end in 17% of random histories. A lineage computed from both
raises was rejected on paper, because joining it again changes it.

**Tests.** `ProvisionalRaiseSurvivesAnOlderProvisionalRaiseAndThenItsClear`, which failed before with both protocols. `ConcurrentRequestsOfOneSubjectEndInOneLastingVersion`
found the endless replacement, and now passes 2,000 seeds.

**Cost, and what is open.** A clear of only one of the raises no longer lasts if the subject has restarted since. A raise that already has the mark absorbs
another one without a change, so after a second storage loss its clear can end both: `ExpectedFailureLineageTest`.

# A neighbor gets a newer position as the radio shows an older one

**Found by** the fault search: one `ordering` violation on seed 30007895. **No rule can prevent it.**

**Cause.** All radios have lost their storage, and the newest track of one subject in their partition is 467 s old. The subject comes back into range 1 s before they release that track.
On 5 of 40 channel seeds, a neighbor of some observer holds the new report by then. In all 11 traced violations, the observer had complete evidence and no hint of that report in the cycle before.

**Why no fix exists.** Until a frame with the report arrives, the observer's input equals that of a run in which the subject is dead. There it must show the track within 120 s.

**Failed attempt.** A release at 119 s instead of 116 s only moves the race: 1 of 40 seeds still violates `ordering`, and another has a vanished entry.

**Test.** `ExpectedFailureOrderingTest.HolderReceivesThePositionJustBeforeTheRelease`. `EarlyContactTest` passes with a minute more.

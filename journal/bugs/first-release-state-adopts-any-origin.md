# State of the first release adopts any origin

Open. Found by a model, in a review (K13).

**Symptom.** A radio upgrades state from fe364f0, with another origin in its scenario. Its last known positions are off by the difference.

**Cause.** Neither the header nor the records nor their checksums depend on the origin in that release, and the own record has no
position to compare with the receiver's.

**No fix exists.** Two crews at the same offsets from two different origins leave the same bytes. Started with the first origin, one
file must be shown and the other must not. Refusing or hiding such state would lose it in every correct upgrade. A radio with a mistyped origin
hears no neighbor that could correct it. The radio now logs that it adopts the origin.

**Test.** `ExpectedFailureUpgradeTest.FirstStartWithAnotherOriginShowsNoStoredPosition`.

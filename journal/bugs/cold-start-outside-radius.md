# A cold start put a person outside the radius

Found by a model, in recordings of real receivers (K9).

**Symptom.** hike-05 stands still for 29 s, and then jumps by 517 m.

**Cause.** Until the jump, its positions equal those of a good receiver.

**Fix.** gpsd's reports without a fix show that a fix is the first of a cold start. For 60 s, the accuracy is then at least 550 m.
Both values rest on this one recording.

**Test.** `test_radius_covers_the_recorded_error_of_a_cold_start`, `ColdStartBoundTest`.

**Cost.** A radius of about 600 m in the first minute of each cold start, also of a good one.

**Still open.** A larger or longer error, and a receiver that has its first fix before the radio starts (`ExpectedFailureReceiverTest`).

A restart of the radio within the minute ends the bound (`TheMinuteOutlastsARestartOfTheRadio`). A model found this by reading, and another showed it with real gpsd:
both maps were 518 m off with a radius of 66 to 136 m, against 664 m without the restart. No fix was attempted. The bound's end would have to be
stored, which changes the state format; otherwise every start of a radio would cost a minute at 600 m.

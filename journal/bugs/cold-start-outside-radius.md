# A cold start put a person outside the radius

Found by a model, in recordings of real receivers (K9).

**Symptom.** hike-05 stands still for 29 s, and then jumps by 517 m.

**Cause.** Until the jump, its positions equal those of a good receiver.

**Fix.** gpsd's reports without a fix show that a fix is the first of a cold start. For 60 s, the accuracy is then at least 550 m.
Both values rest on this one recording.

**Test.** `test_radius_covers_the_recorded_error_of_a_cold_start`, `ColdStartBoundTest`.

**Cost.** A radius of about 600 m in the first minute of each cold start, also of a good one.

**Still open.** A larger or longer error, and a receiver that has its first fix before the radio starts (`ExpectedFailureReceiverTest`).

**Second fix.** A restart of the radio within the minute ended the bound. A model found this by reading, and another showed it with real gpsd:
both maps were 518 m off with a radius of 66 to 136 m, against 664 m without the restart. The sample now tells the core that its accuracy covers a cold start, and the core stores it
in the field for [receiver jumps](restart-drops-jump-accuracy.md), so the format is unchanged (`BoundOfAColdStartOutlastsARestartOfTheRadio`,
`test_cold_start_is_covered_after_a_restart_of_the_radio`). That field has no end time, so the next boot has 120 s at 600 m.

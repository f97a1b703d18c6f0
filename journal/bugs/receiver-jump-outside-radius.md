# A receiver's jump put a person outside the radius

Found by a model, in recordings of real receivers (K9).

**Symptom.** Two of 18 recordings jump by 200 to 520 m and stay there, without a stated error.

**Cause.** The third sample after a jump was accepted with its own accuracy, although either side can be the wrong
one.

**Fix.** For 120 s after a lasting shift, the accuracy covers the position before it too, up to the highest GNSS
level (1.7 km).

**Test.** `OwnReportTest.RadiusCoversBothSidesOfALastingJump`.

**Cost.** A wide radius for 120 s, also when the jump was a correction.

**Still open.** The cold start in hike-05 stands still for 29 s before it jumps by 520 m. Until then its samples
equal those of a good receiver at the wrong point, as do those of a slow drift or of an error that outlasts 120 s.
No software can tell them apart.

# One old GNSS time at a boot locked a radio out

Found by a model, as tester (position 11).

**Symptom.** One sample 20 s behind made the radio refuse the right time for 49 s.

**Cause.** The refused sample set a lasting bound for all later ones.

**Fix.** `GnssClock::contradicts_storage` judges each sample by itself. The stored reservation protects the nonces.

**Test.** `TimeReuseTest.OneOldSampleAtABootDelaysNoLaterSample`.

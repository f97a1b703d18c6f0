# A step applied to a track from before a time correction

Found by a model while it fixed position 1.

**Symptom.** A radio 60 s ahead lost its storage in the lockout, and reported its times again. A neighbor applied
the new deltas to the old track, and showed a fix that the sender never held.

**Cause.** A step names its base only by time.

**Fix.** Every clock step restarts the sender's chain, and a track that was held at a backward step is no base.

**Test.** `TimeReuseTest.NoStepAppliesToATrackFromBeforeTheCorrection`.

**Cost.** One anchor per radio after a correction. To offset that, a step waits for twice the usual gap between
frames instead of 20 s.

**Not fixed.** The lockout after a shared error (K27). The true time repeats times that are in nonces and shown
fixes; real-receivers.md has the rejected designs.

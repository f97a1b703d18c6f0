# A restart drops the accuracy that covers a receiver's jump

Open. Found by a model, as tester, with both protocols.

**Symptom.** A receiver jumps by 500 m, and its radio restarts 10 s later. 47 s after the jump, the entry is live with an
error of 499 m and a radius of 66 m. Without the restart, the radius is 662 m.

**Cause,** from reading the code. `SampleFilter::shift_error_cm_` is not stored. `SampleFilter::reset` also ends the
widened accuracy at every clock step; no run has shown that.

**Test.** `ExpectedFailureReceiverTest.RadiusCoversAJumpAfterARestart`.

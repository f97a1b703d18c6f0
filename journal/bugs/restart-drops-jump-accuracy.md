# A restart drops the accuracy that covers a receiver's jump

Found by a model, as tester, with both protocols.

**Symptom.** A receiver jumps by 500 m, and its radio restarts 10 s later. 47 s after the jump, the entry is live with an
error of 499 m and a radius of 66 m. Without the restart, the radius is 662 m.

**Cause.** `SampleFilter::shift_error_cm_` is not stored. `SampleFilter::reset` also ended the
widened accuracy at every clock step, and hid a jump that came with the step.

**Fix.** The own record holds the GNSS level of the jump, and a boot applies it for 120 s. A clock step shifts the filter's times.

**Test.** `ReceiverJumpTest`.

**Cost.** The wide radius lasts up to 120 s longer per restart.

For a jump while the radio is off, see [jump-while-radio-off.md](jump-while-radio-off.md).

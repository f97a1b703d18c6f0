# Repairs for near radios were sent at full power

**Found by** a model, by reading, after a reviewer noted that table frames had no codec, tamper, nonce, traffic or energy test.

**Symptom.** Table frames used more than their quarter of the spare power, and hundreds of flags disturbed the whole mesh.

**Cause.** `send_unslotted` had no power parameter. The frames stated a low power, and were spaced and charged for it.

**Fix.** The power index reaches the transceiver.

**Tests.** `table_frame_test.cpp`. Its power and energy tests fail on 013f003. It also restores the bounds on repeated and forwarded notices
that were removed with the `forward` frame.

**Cost.** None.

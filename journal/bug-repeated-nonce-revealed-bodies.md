# A repeated nonce revealed the frames' bodies

Found by a model, in a review (K15).

**Symptom.** Radios shared a time 60 s ahead, and one lost its storage in the lockout. It used its slot times again, and
two frames with one nonce revealed the XOR of their bodies. So did a spoofed past time, or one number on two radios.

**Cause.** The keystream of CCM depends only on the nonce. A radio without storage has nothing that tells a used time from a new one.

**Fix.** A synthetic IV: the tag covers nonce and plaintext, and is part of the counter block. The time rules stay, since they
also protect against replays and order the reports.

**Test.** `FrameCipherTest.RepeatedNonceRepeatsNoKeystream`: 1 keystream for 160 bodies before, 160 now.

**Still open.** The slot times still repeat (`ExpectedFailureClockTest.StorageLossInALockoutRepeatsNoNonce`), so recordings are authentic again.

**Cost.** Wire version 6. No bytes, the same number of AES blocks, and two more key schedules in RAM.

**Rejected.** A random salt in each frame: 5 bytes on a 4-byte confirmation.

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

## Review of the construction

By a model, against SIV as Rogaway and Shrimpton specify it: a pseudorandom function of header and plaintext under one key gives the IV for CTR under another.

| question | result |
|---|---|
| Is the tag a pseudorandom function? | Yes. CCM's CBC-MAC encodes the nonce and the length before the data, so no input is a prefix of another. Its mask depends only on the nonce, and cancels no more than itself when that repeats. |
| What does it cover? | Sender, slot or turn time, salt, length and body. The key binds the version and the configuration. The clear sender and turn bytes select the nonce. |
| Are the keys separate? | Yes: different domains under the incident key, and another root for flag frames. Version 5 used another domain. |
| Do counter blocks overlap? | No. SIV uses the tag alone, which 32 bits would not allow. Here the block also holds sender and time, or at least 64 random bits, and the last three bytes count the blocks of one frame. |
| What does the truncation cost? | A forgery succeeds with 2^-32, as before. Two bodies under one nonce share a keystream with 2^-32. |
| Is unverified plaintext released? | **It was.** `open` left it in the caller's buffer, and a genuine tag with one changed bit yields the genuine body. No caller read it. It is now zeroed. |
| Does the code match the format page? | No test showed that. `FrameCipherTest.MatchesTheDocumentedConstruction` compares it with bytes from OpenSSL. |

## Why the slot times still repeat

A radio without storage reads the same samples whether or not it has used their times. Only a radio that heard it under the wrong time knows, and that one may be off
or out of range, so no general fix exists. A frame from such a neighbor could silence the radio for the rest of the error. That was not built, because it would hide a person and protect nothing.
A recording from under the wrong time is authentic at each radio with the right time when that time comes, whether or not its sender repeats the nonce. The repeat itself
reveals only whether two bodies are equal, and gives no wrong base ([step-on-stored-track.md](step-on-stored-track.md)).

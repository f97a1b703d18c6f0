# Radios are locked out after a shared time that was ahead

Open. Found by a model, in a review (K27).

**Symptom.** Six radios share a time 120 s ahead. Their maps are live again 135 s after its correction, with both protocols.

**Cause.** The true time repeats times that are in nonces and shown fixes, so each radio waits until it has passed them.

**Second attempt.** Since the cipher now tolerates a repeated nonce, the radios stepped at once and dropped their held tracks. The maps stayed live, but
all 30 entries went back to an earlier fix time, and 93 frames repeated a slot time (`slotted`: 54). Keeping the tracks instead makes the table refuse each new report as older.
[real-receivers.md](../real-receivers.md#a-shared-error-above-20-s) has the earlier designs.

**No fix keeps the promises.** A map has shown a fix whose time is E ahead. For E seconds, each new sample has an earlier time, and showing it breaks `ordering`. Giving it a later
time breaks `authenticity`, which requires the sample's own, and radios with the right time would have to refuse it. So a moving person cannot be live for that long. Flags do not wait.

**Test.** `ExpectedFailureClockTest.MapsAreLiveAMinuteAfterALargeCorrection`.

# A receiver's jump during a restart put a person outside the radius

Found by a model, in a review of the fix for jumps (K9).

**Symptom.** A receiver jumped by 500 m while its radio was off for 25 s, or in the radio's last 3 s. The entry was live and 500 m off, with the usual radius.

**Cause.** A boot had no earlier sample to compare its first one with.

**Fix.** The radio stores its last accepted sample with its own record. A first sample that is out of reach of it counts as a jump.

**Test.** `ReceiverJumpTest.RadiusCoversAJumpWhileTheRadioIsOff`, `RadiusCoversAJumpJustBeforeARestart` and `DriveWhileTheRadioIsOffIsNoJump`.

**Cost.** 48 more bytes in a sync about every 4 s.

## What no software can detect

In each row, a working receiver gives the same samples, and the accuracy limits require the usual radius for it. `ExpectedFailureReceiverTest` has the first three.

| error | history with the same samples |
|---|---|
| A drift within the speed limit | A person who walks. |
| An error from the first sample on | A person who stands at the wrong point. |
| A jump to a wrong point that lasts over 120 s | A receiver that was wrong and corrects itself for good. Any longer limit fails for a longer error, and no limit gives that person a radius of the jump's size for the rest of the shift. |
| A jump during a stop or an outage, within the reach of that time | A person who boarded a vehicle meanwhile. |

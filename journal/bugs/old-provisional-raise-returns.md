# An old provisional raise returned from a radio that was away

**Found by** a model, as tester, in the fix for [K2](flags-after-storage-loss.md).

**Symptom.** A subject raised its flag without a time, lost its storage, and later cleared the flag with a verified clock. A radio that had
left with the raise brought the flag back to all maps.

**Cause.** A provisional raise had only a lower bound on its time, so it beat every clear whose lineage lacked it.

**Fix.** A holder with a verified clock records the time in `Notice::latest_time_s`, and a notice with a later time follows the raise. The bound is stored
and sent, since otherwise the holder's neighbors would let the raise win. It is no clock value: as one, it would beat the raise's own, earlier clear.

**Test.** `ProvisionalRaiseYieldsToAClearMadeAfterARadioHeldIt`, which fails on 013f003 with both protocols.

**Cost.** Wire version 6; about 2 bytes in a provisional raise; 22 bits of a record that were unused.

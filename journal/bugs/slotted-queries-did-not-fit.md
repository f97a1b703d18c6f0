# With `slotted` and a larger time error, a restarted radio never showed last known positions

**Found by** a model as tester, on real processes.

**Symptom.** With `gnss.time_error_us` of 600 or more, `radio.turnaround_ms = 5` or `radio.bitrate_bps = 100000`, every stored position stayed unknown after a restart.

**Cause.** A slot's length ignored its turns, whose length grows with those settings. Queries take turns 5 to 7, which left no room for a frame. No query was sent, so none failed, and the release had no timeout.
Requests and handovers use the same turns.

**Fix.** A peer frame starts at the latest when the rest of its slot holds 32 bytes: `Schedule::get_turn_delay_us`. The release has a timeout of 600 s.

**Test.** `StorageLossOrderingTest.QueriesFitTheirSlotsWithOtherRadioTimings`, and `RecoveryTest.RadioThatCannotQueryShowsItsStoredPositionAtTheTimeout`.
Time errors of 0.6 to 30 ms and four other settings went from 12 of 12 seeds with vanished entries to none.

**Cost.** Turns that start together cannot sense each other. The default settings are not affected.

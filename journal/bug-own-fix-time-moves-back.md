# The correction of an unverified clock moves the own entry's fix time back

Open. Found by a model, in 6 of 4,000 random `TestMesh` runs with time corrections and restarts.

**Symptom.** A radio's GNSS time is 40 s ahead, and no other radio shares the error. After the correction, the `fix_time_s` of its own entry
decreases by 15 s, with both protocols. The new fix is the more recent one, but a client that orders fixes by time takes it for older.

**Cause.** `GnssClock::update` records a sample's time as used only if a frame has verified the clock. An unverified clock therefore steps back
without a lockout, although the own entry already shows a fix with a later time.

**Fix.** None was attempted. Left to try: keep the shown own entry until the corrected clock has passed its fix time. The entry would then be
frozen, and not live, for up to the size of the error. A lockout of the clock is no option: one wrong sample at a boot could silence the radio for hours.

**Test.** `ExpectedFailureClockTest.CorrectionOfAnUnverifiedClockMovesNoOwnFixTimeBack`.

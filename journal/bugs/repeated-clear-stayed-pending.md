# A repeated clear stayed pending

**Found by** a model, as tester, in the fix for [K3](unordered-clear-acknowledged.md).

**Symptom.** Without GNSS time, a clear, a restart and another clear gave `pending` for good.

**Cause.** The second clear has the same notice as the first. That notice was already echoed, so nothing was announced.

**Fix.** Each new request is announced, and needs its own echo.

**Test.** `RepeatedClearWithoutTimeIsEchoedAgainAfterARestart`, which failed before.

**Cost.** None.

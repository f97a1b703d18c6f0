# `sweep` mixed two versions of an edited scenario

- **Found by:** a model, as tester of the operator's tools.
- **Symptom:** 10 of 12 rows were of the new version, with exit status 0.
- **Cause:** Each combination is loaded when its turn comes, because all together may not fit in memory.
- **Fix:** After each load, the inputs' modification times are compared. On a change, the runs in progress finish, and
  the command exits 2.
- **Test:** `Sweep.GivesNoResultOfAnInputThatChangedAfterTheValidation`.

# `import` missed a clock step during a rest

- **Found by** a model, as tester of the fix for repeated points, which caused it.
- **Symptom:** If a logger held its coordinates at a rest and its clock stepped back within that rest, the later points kept their
  wrong times: 3.6 km off for a step of an hour, without a message.
- **Cause:** `resolve_backward_step` took the overlap for duplicates if its first point was one.
- **Fix:** Every point of the overlap must be a duplicate. If the rest covers the whole overlap, the file equals one with duplicates.
- **Test:** `TakesNoClockStepDuringARestForDuplicates` in tests/import/lost_points_test.cpp.
- **Cost:** None.

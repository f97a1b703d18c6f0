# `plan` gave two sites one name

- **Found by:** a model, as tester (planning 20).
- **Symptom:** Two sites were "Repeater 2".
- **Cause:** Names were counted, not compared.
- **Fix:** Names in the roster are skipped.
- **Test:** `Plan.ProposedRepeaterGetsAnUnusedName`.

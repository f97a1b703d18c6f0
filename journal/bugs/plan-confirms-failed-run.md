# `plan` confirmed a run in which a person was cut off

- **Found by:** a model, as tester (a lead under "Tools").
- **Symptom:** With one of 120 people out of range, all shares exceeded 98%, and the plan was confirmed.
- **Cause:** The verdict ignored individuals, flags and vanished entries.
- **Fix:** A run must pass every check, with nobody cut off and no flag undelivered.
- **Test:** `test_one_person_who_is_cut_off_prevents_the_confirmation`.

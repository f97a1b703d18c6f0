# `plan` confirmed a scenario of which it had simulated 1,800 s

- **Found by:** A model, reading the documents (K31).
- **Symptom:** "Confirmed" and exit status 0, although a fault after 1,800 s cut off a division.
- **Cause:** `--max-simulated-s` defaulted to 1,800, to save time.
- **Fix:** The whole scenario is simulated by default, and the verdict of a shortened run states its length. Missed
  accuracy limits are still only listed, as in `simulate`: repeaters can connect radios, but more hops widen the radii.
- **Test:** `test_confirmation_covers_the_whole_scenario`.
- **Cost:** A 14-hour scenario takes 28 times as long to confirm. The plan's files are written first.

# No check noticed a map without a dead person's final position

- **Found by:** A model, while fixing [that bug](final-position-not-fetched.md).
- **Symptom:** A map could show an earlier position of a silent person for good, beside a neighbor with the final one, and every check passed.
- **Cause:** Only restarted observers were compared with their neighbors.
- **Fix:** `FinalPositionChecker` compares all neighbors. The contract sets no time for this, so the count leaves the exit status of `simulate`
  unchanged, and fails a fault search seed as `outdated` after 120 s.
- **Test:** `FinalPositionCheckerTest`, `BrokenProtocolTest.StaleEntryThatTakesNoLaterPositionFails` and `DeathOutOfContactTest`.
- **Cost:** It fires in none of 1,400 seeds with the default protocol. With `slotted` it fires in one of 1,000 (10000971, 344 radios, up to 300 s),
  and in `overlapping.toml`.

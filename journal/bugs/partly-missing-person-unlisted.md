# A person who was missing from a minority of the maps was not listed

- **Found by:** A model that reviewed the [new verdict](verdict-hid-gaps.md), which caused it.
- **Symptom:** Someone whom 40% of the maps never showed was absent from `cut_off_people`, and `plan` could confirm that.
- **Cause:** The rule per second asks the command post or the majority. It replaced the rule on the mean share.
- **Fix:** Both apply. The mean omits the maps of those whom the first rule names: with them, an island of over 10%
  would name everyone again. So a run in which the mean rule named someone still names someone.
- **Test:** `VisibilityTest.NamesAPersonWhoIsMissingFromMoreThanATenthOfTheMaps`.
- **Cost:** 4 bytes per pair of radios in the scorer.

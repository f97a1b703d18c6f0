# The verdict hid gaps and late flags

- **Found by:** A model, as tester (report 1, 2, 3, 5 and 7, and a lead on repeated raises).
- **Symptom:** "The mesh holds" although the command post saw nobody, or a crew and its flag were cut off for
  75 minutes. Dead radios gave 100% live, and a large partition named everyone as cut off. A second raise in a
  partition counted as delivered.
- **Cause:** `everyone` skipped the maps of repeaters and of stopped radios, judged people by their mean share
  over the shift, and had no delay for maps that were not connected.
- **Fix:** The command post always counts, and a stopped map shows nobody. People are judged each second, from
  the command post or the majority, and 120 s on end are a gap. Every flag has a delay on every map.
  `everyone.live_share` is now lower in runs with crashes or pauses.
- **Test:** tests/browser/report_verdict.test.js;
  `VisibilityTest.FlagThatAMapKeptFromAnEarlierRaiseIsNotADelivery`.
- **Failed first:** The command post's map alone never named its own person, and a position's age could not identify a second
  raise without GNSS. A model that tested the fix found both. Those whom the post sees now vote too, and `flag_version` identifies a raise.

# Five limits that are still open

- **Found by:** Models, as testers and as reviewers of the documents.
- **Fix:** **None, and none was tried.** The table has each symptom, cause and test.

| symptom | cause | expected failure |
|---|---|---|
| `cycle_s = 5.5` runs as 5 | Settings are checked only for their range. A stored state lists the value, so a refusal would stop its radio. [Since fixed](../acceptance-runs.md#what-was-wrong) | `FractionOfAnIntegerSettingIsRefused` |
| `slotted` violates `rebuild` among six radios with `first_fix_s = 104.5` | The limit leaves only one round, with no time for a lost frame | `SlottedFloodRebuildsAfterTheLatestAcceptedFirstFix` |
| A missed flag takes over 120 s with `shift_s = 59760` | Table frames use only spare power | `MissedFlagArrivesWithin120Seconds` |
| A restarted radio without GNSS time shows no stored position | It cannot bound the position's age | `RestartWithoutGnssShowsTheStoredPositions` |
| With `cluster` stopped for 12 s, a radio still ran 7 s after its recorded crash, and the run passed | The launcher applies faults, and records the medium's time for them | `test_late_crash_is_recorded_at_its_actual_time` |

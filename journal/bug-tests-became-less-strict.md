# Fixes made existing tests less strict

- **Found by:** Models as testers, who compared the tests with those of b9750ae. A model that wrote none of the changes reviewed them.
- **Symptom:** Tests passed with higher limits, other workloads or fewer checks.
- **Cause:** Tests were adapted to a fix, or to intermediate states of one, and not changed back.
- **Fix and tests:** The table. **Cost:** None.

| test | result |
|---|---|
| `test_silent_medium_is_logged`, `test_shutdown_stores_an_accepted_request_and_waits_for_no_client` | The eight statuses and the exit without an echo are checked again |
| `test_slow_server_that_fails_the_probe_gets_no_backlog` | The expected failure has its limit of 3 again. A server that passes the probe is held only to 6 |
| 2,000 raises with lineages within 60 s | Fails, a [cost](bug-bitmap-raise-lost-to-older-clear.md) of a fix. Kept as `ExpectedFailureTableCrowdTest`, beside the passing test of 120 s |
| `OldStorageTest` | Both original tests pass, now with all of the scorer's checks |
| `NoEntryVanishesInARestartOn*`, `InterruptedSyncHidesNoTrackOfARadioWithNeighbors` | They check again that no older position is shown |
| `SecondRestartAfterAFullDiskShowsNoOlderPosition` | Not as strict: it accepts `unknown`. The expected failure `PositionShownOnAFullDiskSurvivesARestartWithoutNeighbors` has the original requirement |
| `RecentBackupStandsInForNoTrackAfterASecondRestart` | `RecentBackupOnAFullDiskShowsNoOlderPosition` has the original workload, and also requires `live` |
| `TakesNoGapOrDistantPauseForAForwardClockStep` | The removed case is the expected failure `TakesNoPauseOfTheLengthOfAStepForAForwardClockStep` |
| `slotted_overlapping_9001` | An expected failure before and after. Its further kind, `outdated`, is a check that b9750ae lacked |
| `test_cold_start_with_only_sky_views_is_covered` | It had been replaced by a test with GSV sentences. Both now pass: [sky views count as a search](bug-cold-start-after-receiver-restart.md) |

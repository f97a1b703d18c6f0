# Fixes made existing tests less strict

- **Found by:** Models as testers, who compared the tests with those of b9750ae. A model that wrote none of the changes reviewed them.
- **Symptom:** Tests passed with higher limits, other workloads or fewer checks.
- **Cause:** Tests were adapted to a fix, or to intermediate states of one, and not changed back.
- **Fix and tests:** The table. **Cost:** None.

| test | result |
|---|---|
| `test_silent_medium_is_logged`, `test_shutdown_stores_an_accepted_request_and_waits_for_no_client` | The eight statuses and the exit without an echo are checked again |
| `test_slow_server_that_fails_the_probe_gets_no_backlog` | The expected failure has its limit of 3 again. A server that passes the probe is held only to 6 |
| 2,000 raises with lineages within 60 s | Fails, a [cost](bitmap-raise-lost-to-older-clear.md) of a fix. Kept as `ExpectedFailureTableCrowdTest`, beside the passing test of 120 s |
| `OldStorageTest` | Both original tests pass, now with all of the scorer's checks. A later review restored the deadline of 541 s while syncs fail, which had become 702 s |
| `NoEntryVanishesInARestartOn*`, `InterruptedSyncHidesNoTrackOfARadioWithNeighbors` | They check again that no older position is shown |
| `SecondRestartAfterAFullDiskShowsNoOlderPosition` | Not as strict: it accepts `unknown`. The expected failure `PositionShownOnAFullDiskSurvivesARestartWithoutNeighbors` has the original requirement |
| `RecentBackupStandsInForNoTrackAfterASecondRestart` | `RecentBackupOnAFullDiskShowsNoOlderPosition` has the original workload, and also requires `live` |
| `TakesNoGapOrDistantPauseForAForwardClockStep` | The removed case is the expected failure `TakesNoPauseOfTheLengthOfAStepForAForwardClockStep` |
| `NoEntryTurnsStaleIfAllBatteriesAreLow` | This expected failure also failed with full batteries (5 entries against 55), so it now compares the two |
| `TwoNearListenersThatLackTheSameAnchorObtainIt` | Its `relay_gain` only keeps the precondition that neither listener is a relay; without it the test stops there |
| `AReconnectEndsNeitherTheSearchNorTheMinute` | Its silence is 15 s instead of 30 s, which now counts as a restart of the receiver and starts another minute |
| `slotted_overlapping_9001` | An expected failure before and after. Its further kind, `outdated`, is a check that b9750ae lacked |
| `test_cold_start_with_only_sky_views_is_covered` | It had been replaced by a test with GSV sentences. Both now pass: [sky views count as a search](cold-start-after-receiver-restart.md) |

**Tests that had never failed.** 16 mutations of `ColdStartBound`, `NmeaSolutions`, `ReceiverDatum`, `GpsdDevices` and the outage bit of a table frame made each of their new tests fail
at least once, and `SlottedFinalPositionTest` fails without its fix. No test of table frames fails if a receiver ignores that bit.

# Reviews of changed tests

An existing test, scenario, scorer or channel model may change only if it stays as strict. Each review below is by a model that wrote none of the changes.

## The new physics

The [transceiver](transceiver-model.md) and [terrain](terrain-loss.md) changes replaced tests that encoded the old physics.
A model that had written neither read the changes to existing tests and scenarios in `git diff fe364f0 1747911 -- tests scenarios`.

### Weaker, and restored

| test | what it had lost | restored by |
|---|---|---|
| `FullFramesOfConsecutiveSlotsNeverOverlap` | It skips the boundary inside each uplink pair. `OverhangTest` covers only two pairs of one roster | `UplinksOfAPairStayInsideItAndOverlapOnlyByTheirOverhangs`, for every pair and configuration |
| `ElevationGrid.NamesTheCauseOfEachError` | The oversized grid now fails on its missing cells, so nothing tested the cell limit | `RefusesALocalGridAboveTheCellLimit` |
| `Diffraction.*` | Moved unchanged, but to the `pessimistic` model. The default model had no test of two ridges, symmetry or a moving radio | Two `DeltaBullingtonTerrain` tests, with the old tolerances |
| `FrameArrivesAtItsEndWithItsStartAndStrength` | Its scenario turns the RSSI error off, so it no longer shows what a default radio's node receives | `NodeReceivesTheRssiWithItsBiasAndNoise` |
| `NoFrameContradictsASentConditionalFrame` | Unchanged, but with the 400 us delay its frame no longer contradicts the decision | `NoDetectableFrameContradictsASentConditionalFrame` |

### As strict as before

- The carrier-sense times in the channel, platform and real-time tests moved by exactly 400 us.
- The CSMA throughput test keeps its tolerance, and its old case.
- No file in `scenarios/faults/` changed. `lumen-ridge.toml` has longer drives; the 1,000-radio test sets `min_drive_m = 0` to keep its workload.
- Two command tests now empty a battery instead of exceeding the pro rata use. `IgnoredEnergyBudgetFails` still covers that.

### Not restored

- `test_full_disk_delays_a_fix_until_it_is_durable` now asserts the opposite: a radio with a full disk and no state shows new
  reports. That is a required change of behavior.
- The protocol tests' `TestMesh` has the carrier-sense delay, but no preamble lock and no RSSI error. It is as strict as it was, and
  now easier than the simulator.

## Coded gossip, the verdict and the faster scorer

A model read each changed or removed line since commit e62bc52 in `tests`, `scenarios`, `src/scoring`, `src/fuzz`, `src/medium`, `.ci`, `cmake` and the `Makefile`.
No existing scenario, accuracy limit or seed of a passing test changed, and `.ci` is unchanged.

### Checks that were run

| question | method | result |
|---|---|---|
| Do the faster scorer and the extended channel give the same results? | The flooding baselines are unchanged, and break many promises. Six runs of them, five under faults, with the binaries of e62bc52 and 6dd3e06 | Every earlier JSON key is equal, with up to 25 million violations in a run. They cover `radius`, `authenticity`, `ordering`, `staleness`, `rebuild` and vanished entries, but not terrain |
| Do the ported frame filters still match? | A temporary counter in `TestMesh`, over the 1,238 cases of `protocol_tests`, with the default protocol and with `coded` | Each ported filter drops frames and passes others. No filter of a repeated test that drops frames of the default protocol drops none of `coded` |
| Are the reasons in `tests/coded_exclusions.txt` true? | All excluded cases of `protocol_tests` were run with `coded`, and their failures read | They are, but for one below. The excluded fault tests were not run |

### Weaker, and restored

| test | what it had lost | restored by |
|---|---|---|
| The card's bearing in `map_faults.test.js` | A stale radio now has a bearing, so nothing tested the card without one | "the card says why it has no bearing" |
| `BootWithAReadErrorDiscardsNoTrackThatItHasNotShown` | It was excluded for `coded`, but passes | The exclusion is gone |

### As strict as before

- **TAK.** The removed test checked only an alert's type. `test_each_alert_behind_tak_server_contains_a_moving_person` applies the server's repetition to the real output,
  checks each position, and first shows that a repeated type would fail. Events that a server reads late remain a known issue; the new test of them is an addition, and does not replace the expected failure.
- **The verdict.** Each case of the JavaScript tests is in `VerdictTest` or `VisibilityTest`, which tests a violation of every check instead of three.
  `plan` and the verdict take `separated_people` for `cut_off_people`. A person who is only in the latter comes with a blackout or a live share below 90%, which they also report.
- **`TimeReuseTest`.** Two exact ages now count from the last report in the subject's log, not from the constant 80. They are still equalities.
- **Connectivity.** Without the new faults there are no one-way links. With them, the scored pairs are those of the two-way links, and more.
- **Expected failures.** Those of late receivers and of cold starts became passing tests with the same limits. Each new one needs a fault, an alarm or a protocol that e62bc52 lacks.
- **The frame cipher's vector** is that of wire version 7. It was computed with OpenSSL by a script that also reproduces the vector of version 6.

### Not restored

- `AgeCoversASampleThatIsCountedForTheNextSecond` is gone with its cause: no sample counts for a later second, which `ReportThatIsLateForItsSecondNeverGetsALaterTime` checks.
  Two gpsd tests accept a report up to 7 s late, where they refused one beyond `gnss.latency_ms`. Both are required changes of behavior.
- The expected failure `EveryMapIsCompleteInASparseSmallRosterAtHighLoss` now tries up to eight channel seeds for its violation, instead of one. It still shows that the bug is open,
  but no test requires the seeds that now pass to keep passing.
- `make firmware` allows 192 KiB instead of 128, for the default protocol too.
- The frame fuzzers divide the same `FUZZ_RUNS` among three protocols instead of two.
- With `coded`, no test requires a mesh to recover from forged messages, and most fault tests with 400 or more radios do not run in CI.

## From commit fd0200a to commit 4292c1a4

A model that had not written these changes compared the tests of commit fd0200a with those of commit 4292c1a4. It read each difference in an existing test, and compared the lists of test names.
No test that passed became an expected failure or was skipped, and no file of the scenario suite changed.

### Eased

| test | change | verdict |
|---|---|---|
| `StoredPositionsAreShownInTimeOnALossyChannel` | An expected failure over seeds 1 to 20 became a passing test of seeds 1 to 5, and then of the drawn seed alone. | The drawn seed is fixed: 31 vanished entries before. The bug is not: seeds 2 and 16 failed during the work, and seed 13 fails at 4292c1a4. The expected failure is restored beside the new test, over 100 seeds. |
| `LoadControlTest.ColdStartLeavesTheSlackUnchanged` | Replaced by `LatencyAtALowRateLeavesTheSlackOnFootUnchanged`. At a latency of 25 s, the slack level aboard must be below 4 instead of 0. | Weaker. It follows the new controller, and no unit test now covers the slack in a cold start. `ColdStartTest` covers only the time to a full map. |

### Changed with the design

| test | change |
|---|---|
| Three other cases of `LoadControlTest` | They test the new inputs, which are the drivers and the bits in flight. The return after an overload now also needs fewer drivers. |
| `TheSlackLevelFollowsItsTargetWithHysteresis` | Level 6 is held at a target of 5.2 instead of 4, since the hysteresis is narrower. |
| The random messages of `exchange_frame_test.cpp` | No open request is drawn, since that message is gone. |
| The limits of `duration_s` and of the storage, and the state's version | The same assertions, at the new values. |

### As strict or stricter

| tests | change |
|---|---|
| Waits in the daemon's, the cluster's and the browser's tests | They wait for a state that another process publishes later. `test_shutdown_repeats_a_raise_until_its_echo` lost a timeout of 10 s, but its sender has exited by then, so only the observer's sync is awaited. |
| `test_flag_without_gnss_and_storage_is_pending_until_its_echo` | It kills the sender at the echo, so it still proves that the observer held the notice. |
| `test_setting_mismatch.py` | It now runs. A missing log line ends in the runner's timeout instead of an assertion. |
| `StateStoreTest`, `StateStoreFaultTest`, `StateChangeFaultTest` | The same faults in the log's layout, from versions 2, 3 and 4. The backup's bytes are compared instead of its size. |
| The late first fix, the clear on a full disk, the stronger repeater, and the key change with an upgrade | Expected failures that now must pass in the same situation. |
| `StoredPositionsAreShownInTimeUnderCongestion` | This expected failure searches 100 seeds instead of 20. |

The reviewer itself changed `order_inbox.test.js` and `IsolatedPostWithEmptyStorageReplacesNoActiveOrder`, so those two had no independent review.

## The channel, hardware and flash models against their sources

A model that wrote none of them read `docs/radio-model.md`, `docs/hardware.md`, the flash model and their code at commit 6108c66c.

| claim | checked against | result |
|---|---|---|
| LoRa's airtime | `sx126x_get_lora_time_on_air_numerator` in Semtech's driver, recomputed for SF7 to SF12, four bandwidths, all coding rates and all payload sizes | Equal in all 24,480 cases |
| The narrowband sensitivity | SATELLINE-M3-TR4 integration guide 3.4, section 9.2 | -113 dBm at 9,600 bit/s and 1% of bit errors, as stated. The step to 0.1% is 2.01 dB on the model's curve |
| The table of frames lost to bit errors and fades, the two Eb/N0 points, the asymmetry of 2.8 dB, and each profile's range | Closed forms, computed separately | Equal to the stated digits |
| LoRa's `bit_error_rate` | The stated 1% of 64-byte frames | 1.0% |
| The profiles' power | The stated currents at 3.3 V | 120 and 47 mA for 118 and 45 mA, and 22.4 and 20.8 mW for receiving |
| The hourly duty cycle | A bucket that fills at 95% and holds 4% | At most 99% of the limit in any hour |
| Partial erases: slices add up, the CPU stalls, and an incomplete erase leaves undefined bits | The nRF5340's product specification | The model and its faults agree |
| 85 ms for an erase and 41 µs for a word | Nordic's simulation model of the flash controller has 87.5 ms and 42 µs, and Zephyr bounds an erase by 89.7 ms | The model is up to 6% too fast, and has no setup time for a slice. A host needs that margin. The erase counts do not depend on it |
| A region's band | The code | **Wrong, and fixed:** only the center frequency was checked, so a 500 kHz channel at 928 MHz was accepted (`WholeChannelMustBeInsideTheBand`) |

**Not confirmed.** The tables of the SX1261/2 datasheet were not available to the reviewer, so its sensitivities, co-channel rejection, currents and switching times were checked only for consistency.
The nearest source was the SX1272's datasheet, with -116 dBm at SF7 and 500 kHz, against the profile's -117 dBm. The texts of the regional rules were not reread. The terrain model was not reread either; its tests hold the validation examples of ITU-R P.452.

One approximation is harmless: the slant range of an airborne radio uses the altitudes above the ground, and ignores the difference of the two ground elevations.

## The medium, the scorer and the fault search from e62bc52 to 6108c66c

The same model read the changes to the channel, the links, the storage model, the connectivity, the checks of views and budgets, and the drawn scenarios. It did not read the new checkers of orders and zones, which only add checks.
Nothing eases an existing scenario. The new effects are off by default, the new ranges of seeds leave the lower ones unchanged, and one-way links only add scored pairs.
Four runs of the flooding baselines under faults, with 10 to 24 million violations each, give equal JSON reports with the programs of f511c51 and 6108c66c.

- A battery change restarts the `energy` promise with a full battery. It needs a fault that no earlier scenario has.
- With a `duplicate_number` fault, that number's violations are counted apart for the whole run, also before the fault and long after it. That is wider than necessary, and hides how long the recovery takes, which
  only `last_wrong_position_s` shows. All other subjects are checked in full.

### Tests up to 6108c66c

| test | verdict |
|---|---|
| `LoadControlTest.ColdStartLeavesTheSlackUnchanged` | Its replacement was weaker. `RadiiAfterAColdStartAreThoseOfTheSteadyState` now requires the result for users: the radii of the first scored minute match those of the steady state. With a controller that was changed to widen the slack in a cold start, it fails at 80 m against 60 m. |
| `IsolatedPostWithEmptyStorageReplacesNoActiveOrder` | Stricter. It must pass now, with the same loss of storage. The case that remains has a new expected failure. |
| `order_inbox.test.js` | The same assertions, with the new input. One case is added. |
| `ScenarioFile.ReadsEveryKey`, `NamesFileLineAndKeyOfEachError` | The same assertions, with a new field and the new limit. |
| `TwoThousandRadiosSpreadOverAnAreaAreLive` | The same scenario and limit, through a helper. A passing test is added beside it. |
| The export links in `map_page.test.js` | Only the selector is narrower. |

## From commit 6108c66c to commit c8c81b67

A model read each changed or removed line of the existing tests, and the changes to the scorer's checks of views, its connectivity and the simulator's reading of views.
The medium's physics, the fault search, the scenarios and `.ci` are unchanged. No test that passed became an expected failure, and two expected failures of accuracy now must pass with the same limits.

**The scorer now trusts the protocol's view keys.** It checks one entry for each key, so a wrong key could hide a wrong entry. The simulator audits one view in 256, which would miss a short error. Two checks close that gap:

- `ViewKeysChangeNoReportUnderRandomFaults` runs 25 drawn scenarios with keys and without, and requires equal reports.
- Before the protocol's behavior changed, three fault scenarios with 400 radios gave the same JSON report as commit 6108c66c, byte for byte.

| test | change | verdict |
|---|---|---|
| `FlagsArriveInTimeAfterAMassRestart` | The expected failure has another seed, since the old one now passes in about half of the variants. | It still shows the bug. Nothing requires the old seed to pass. |
| `make firmware-replay` | It records at a transmit lead of 30 ms instead of 5 ms, and times `get_entry` instead of `get_view`. It now also limits the duration of calls and the share of late frames. | Stricter in its limits, on an easier workload. At 5 ms the new limit on late frames fails, which is a known issue. |
| `IsolatedPostTest` | The orders state a quorum, the post stops after as many new orders as it had, and the new orders must survive too. | As strict. |
| `FractionOfAnIntegerSettingIsRefused` | Fixed, and now a passing test. The property test draws integers for integer settings, since fractions are refused. | As strict. |
| `waitForLine` in `map_history.test.js` | A trail may start in the first second of a recording. | As strict: that second is after the restart. |
| `SharedCacheChangesNoEntry` | Replaced by `EqualKeysStandForEqualEntries`, with the cache that it tested. | As strict. |
| The tests of gossip's components, and the texts of two pages | New signatures and wording. | The same assertions. |

The review also found two false statements in the manual, by running real processes of both releases, and by the test of the known issues: radios with wire formats 8 and 9 do exchange emergency flags,
and the channel's capacity has no expected failure. The reviewer itself merged the fault tests' calls of the simulator into `simulate_scenario`, and two repeated setups into helpers, so those edits had no independent review.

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

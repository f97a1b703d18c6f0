# Review of the tests that the new physics replaced

## Problem

The [transceiver](transceiver-model.md) and [terrain](terrain-loss.md) changes replaced tests that encoded the old physics.
A model that had written neither read the changes to existing tests and scenarios in `git diff fe364f0 1747911 -- tests scenarios`.

## Weaker, and restored

| test | what it had lost | restored by |
|---|---|---|
| `FullFramesOfConsecutiveSlotsNeverOverlap` | It skips the boundary inside each uplink pair. `OverhangTest` covers only two pairs of one roster | `UplinksOfAPairStayInsideItAndOverlapOnlyByTheirOverhangs`, for every pair and configuration |
| `ElevationGrid.NamesTheCauseOfEachError` | The oversized grid now fails on its missing cells, so nothing tested the cell limit | `RefusesALocalGridAboveTheCellLimit` |
| `Diffraction.*` | Moved unchanged, but to the `pessimistic` model. The default model had no test of two ridges, symmetry or a moving radio | Two `DeltaBullingtonTerrain` tests, with the old tolerances |
| `FrameArrivesAtItsEndWithItsStartAndStrength` | Its scenario turns the RSSI error off, so it no longer shows what a default radio's node receives | `NodeReceivesTheRssiWithItsBiasAndNoise` |
| `NoFrameContradictsASentConditionalFrame` | Unchanged, but with the 400 us delay its frame no longer contradicts the decision | `NoDetectableFrameContradictsASentConditionalFrame` |

## As strict as before

- The carrier-sense times in the channel, platform and real-time tests moved by exactly 400 us.
- The CSMA throughput test keeps its tolerance, and its old case.
- No file in `scenarios/faults/` changed. `lumen-ridge.toml` has longer drives; the 1,000-radio test sets `min_drive_m = 0` to keep its workload.
- Two command tests now empty a battery instead of exceeding the pro rata use. `IgnoredEnergyBudgetFails` still covers that.

## Not restored

- `test_full_disk_delays_a_fix_until_it_is_durable` now asserts the opposite: a radio with a full disk and no state shows new
  reports. That is a required change of behavior.
- The protocol tests' `TestMesh` has the carrier-sense delay, but no preamble lock and no RSSI error. It is as strict as it was, and
  now easier than the simulator.

# Independent check of the promises

The scorer and the protocol come from one code base, so a shared mistake could pass every test. A
model that wrote neither of them listed the promises, and wrote `benchmarks/check_records.py` before
it read either's source. This is not a human review.

The [ninth round](#ninth-round-on-coded-gossip) is the only one on coded gossip, and has the current results. The seventh and eighth cover the removed
`--protocol slotted`, and the others the removed protocol with elected relays.

## Promises and checks

| promise | check | what it requires |
|---|---|---|
| A live entry contains the true position | `radius.live` | The distance to the track is at most the radius. |
| A shown position has a radius and an age | `radius.missing_number` | |
| The radius covers all possible movement | `radius.not_live`, `radius.possible_movement` | Stale and recovered entries contain the true position too. Every radius covers a subject who runs from the confirmed position, boards and accelerates. |
| A fix is the subject's own sample, rounded by at most 4 m | `authenticity.fix_error`, `.no_sample`, `.fix_differs` | It is within GNSS accuracy plus 4 m of the track, from a second in which the subject had GNSS, and equal for all observers. |
| The estimate is the shared prediction, frozen when stale | `authenticity.estimate_differs`, `.stale_estimate_moved` | Observers with the same fix show the same estimate. |
| No fix or last known position moves back, across restarts | `ordering.fix`, `ordering.last_known` | Only a last known position is excused by a storage loss; those count as `recovered_regressions`. |
| Live means younger than 60 s | `staleness.live_too_old` | |
| An age is never understated | `staleness.understated_age`, `.future_fix` | No entry is newer than the subject's last sample before its last frame, or before a partition between the two. |
| A shown entry stays; `recovered` means silent since the boot | `staleness.became_unknown`, `.recovered_after_live` | |
| Every scored subject is live within 120 s of a boot | `rebuild.not_live` | 300 s for more than 100 restarts among more than 400 radios. |
| A last known position survives a restart | `vanished.stored_position` | What the observer showed since its last storage loss is back at its first scored view after the rebuild limit. |
| After a boot, only a new report becomes a fix | `catch_up.report_before_boot` | A live or stale entry's confirmation is at most one sample before the observer's boot. |
| A running radio has a view each second, and a stopped one has none | `views.*`, `report.missing_views` | The report counts each view that the records lack. |
| Airtime and energy stay in budget | `airtime.window`, `energy.least_use` | Every 60 s window; use without any listening. |
| Scoring does not depend on the protocol | `scored.impossible`, `scored.omitted` | A pair that is not settled, or is partitioned, is not scored. A settled pair within 423 m for 120 s is. |
| Every byte counts, and the report is true | `frames.*`, `report.*` | Frames have room for a tag and come from running radios. Bytes, airtime, the observers' live share and the verdict match; so do five percentiles if all radios are observers. |

`tests/records` makes each of the 32 checks fire on a modified record.

## Faults

`benchmarks/write_fault_scenario.py` places these around the mass departure. The observers include a
radio of each crash, pause, outage and loss selection, and the six radios that most faults hit.

- Eight crashes of 3% to 25% of the radios, for 0 to 700 s, with kept, old and empty storage.
- Pauses of 59, 61 and 600 s, and a GNSS outage of 200 s for 10% of the radios.
- 40% loss for 30% of the radios for 150 s, and a partition into west and east for 130 s.

## First round, at commit 50795d5

With 400 radios on the reference workload, seeds 2 and 3, the report had 360 and 70 `ordering`
violations, 1,365 and 18,942 of `rebuild`, and 57 and 52 vanished entries. One restart wave alone was
clean. Silent subjects plus one wave with old storage sufficed for `ordering`, and staggered waves
for `rebuild`. The cause of the first: a radio showed last known positions 112 s after its boot,
whether or not its neighbors had answered.

Trials on seeds 11 to 18, 900 s each, summed:

| change | `ordering` | `rebuild` | vanished | bytes |
|---|---|---|---|---|
| None | 1,081 | 8,231 | 335 | 311 |
| No anchors in relays' spare room | 4,858 | 87,233 | 3,369 | 296 |
| More queries, which relays also answer; 118 s | 265 | 1,680 | 52 | 334 |
| The same, and wait for 3 queries without news | 12 | 14,208 | 37,101 | 329 |
| The same, and wait for 6 | 0 | 883 | 56,979 | 331 |

More requests, or quicker replies, did not remove the `rebuild` violations. The core now waits for
its neighbors after a possible storage loss (`src/protocol/catch_up.cpp`), which trades wrong last
known positions for late ones.

## Second round, at commit d20fe9f

The simulator ran 400 radios for 2,550 s with 20 to 22 observers. Seeds 201 to 204 have their own
reference workloads, and 205 to 208 use the tracks of seed 2. The records hold 402,566 views with
160,623,834 entries, and 819,995 frames. The report covers all 400 observers; the checker's count for
the recorded ones is in parentheses.

| seed | `ordering` | `rebuild` | vanished | all other checks |
|---|---|---|---|---|
| 201 | 0 | 1,726 (59) | 4,342 (0) | 0 |
| 202 | 1 (0) | 5,113 (129) | 5,714 (35) | 0 |
| 203 | 0 | 3,682 (324) | 4,323 (22) | 0 |
| 204 | 1 (0) | 960 (207) | 2,656 (0) | 0 |
| 205 | 0 | 270 (0) | 2,074 (4) | 0 |
| 206 | 0 | 2,782 (0) | 2,879 (3) | 0 |
| 207 | 0 | 2,274 (75) | 2,233 (0) | 0 |
| 208 | 1 (0) | 2,472 (0) | 2,808 (44) | 0 |

Four seeds were recorded again with the observers that the report names. In each, the checker found
the same first `rebuild` violation. The three `ordering` violations are last known positions, 30 to
105 s older than before a storage loss, and were shown for 4, 10 and 3 s. The report counts each
once, where its documentation said once per second; the documentation is corrected.

After the refactoring up to commit 271dfc1, seeds 202 and 208 gave byte-identical reports.

Subsets of the faults on seeds 201 and 202, by the report: one wave with old storage, that wave with
silent subjects, and all faults except the crashes had no violation. Seven staggered waves alone had
0 and 6,891 of `rebuild`.

| other records | observers | views | report | checker |
|---|---|---|---|---|
| Simulator, 50 radios, 950 s, seed 201, the same faults | all | 44,204 | No violation | All 0 |
| `cluster` on one host, the same scenario | all | 44,161 | No violation; 10 vanished | All 0; the vanished check sees only the observer's own storage |
| `cluster`, 400 radios on four hosts, 600 s: pause, power loss, partition, kill, loss of a host | 4 | 2,143 | `rebuild` 173,698, from 120 s on, before any fault | `rebuild` 879, also from 120 s on; all others 0 |

In every run, each radio would have kept the energy budget even if it had listened all the time,
storage syncs aside.

## Third round, at commits 1b6edd0 and 145e302

The core now has requests and replies, new catch-up rules and a retuned election. The promises of the
contract and the first 28 checks are as listed above. The 400-radio runs used 1b6edd0. Three of them were
repeated at 145e302, which the 2,000-radio runs used, and gave byte-identical reports. No failed run
was replaced by another.

`docs/architecture.md` promises more than the contract:

| promise | check | result |
|---|---|---|
| A routing or election error can delay an entry but not falsify it | `authenticity.*`, `radius.*` | Kept |
| A restart cannot move a fix back in time | `ordering.fix` | Kept, also across a real power loss |
| After a boot, only a new report becomes a fix | `ordering.fix`, `staleness.recovered_after_live` | Kept, as far as these show it |
| Silent subjects are `recovered` from 116 s after the boot | `vanished.stored_position`, the report's `vanished_entries` | **Late in most runs**; the page allows up to 600 s after a storage loss |
| After a storage loss, a last known position is withheld until the neighbors were asked | The report's `ordering` | **Insufficient in 2 of 6 runs at a transmit lead of 5 ms** |
| Ages include the clock's error bound | `staleness.understated_age` | Kept, except for one unproven case below |
| A guard limits airtime and energy | `airtime.window`, `energy.least_use` | Kept |
| Emergency notices, nonce uniqueness, clock steps of a radio | None | The records do not show these |

### Simulator at its default transmit lead of 0

Seeds 201 to 224 each have their own reference workload: 2,550 s, 20 to 22 observers, 1,220,316 views
and 2,423,853 frames in all. **The reports have no violation, and none of the 28 checks fired.** The
second round had 270 to 5,113 `rebuild` violations in every run.

The reports still count 836 vanished entries, in 18 of the 24 runs and at most 113 in one, against
2,074 to 5,714 per run before. The checker found none, since it sees only the observer's own storage.
Seed 221 has one excused `recovered_regressions`.

### Simulator at the real processes' transmit lead of 5 ms

The real runs below violated `rebuild`, so the first six scenarios ran again with
`--transmit-lead-ms 5`. The checker's count for the recorded observers is in parentheses.

| seed | `ordering` | `rebuild` | vanished | all other checks |
|---|---|---|---|---|
| 201 | 0 | 9,185 (148) | 162 (0) | 0 |
| 202 | 0 | 30 (0) | 217 (1) | 0 |
| 203 | 1 (0) | 130 (0) | 108 (0) | 0 |
| 204 | 0 | 1,236 (0) | 171 (0) | 0 |
| 205 | 2 (0) | 2,387 (22) | 300 (0) | 0 |
| 206 | 0 | 0 | 235 (0) | 0 |

Seeds 202 to 205 were recorded again with the observers that the report names. In each, the checker
found the same first `rebuild` violation. It also found the three regressions, which it cannot tell
from excused ones. All are last known positions at 2,017 s, after a storage loss and while a connected
neighbor held the newer one: 1,080 s older for observer 376 and subject 185 on seed 203, and 75 and
270 s older for observer 34 and subjects 109 and 139 on seed 205.

A lead of 5 ms changes two defaults, `deputies` and `turn_ms`. Setting them at a lead of 0, on the
simulated host failures of `docs/cluster.md` with seeds 101 to 106, shows that the longer turn matters:

| settings | runs that violate `rebuild` | violations per run |
|---|---|---|
| Defaults | 0 of 6 | 0 |
| `deputies=2` | 0 of 6 | 0 |
| `deputies=2`, `turn_ms=11.456` | 6 of 6 | 7 to 2,150 |
| `--transmit-lead-ms 5` | 6 of 6 | 550 to 1,871 |

### Real processes

[cluster-runs-with-relays.md](cluster-runs-with-relays.md) has the commands and the other figures.

| run | report | checker | `rebuild` in the earlier measurement |
|---|---|---|---|
| 400 radios, one host, 1,800 s | No violation | Not recorded | 0 |
| 400 radios, four hosts with failures, first run | `rebuild` 1,323 | `rebuild` 9, **`staleness.understated_age` 45**, and so `report.verdict` 1 | 173,698 |
| The same, second run | `rebuild` 5,010 | `rebuild` 76, **`frames.while_stopped` 1** | 118,352 |
| 400 radios, clock disagreement | No violation | All 0 | 6,602 |
| 2,000 radios, lead of 10 ms | `rebuild` 164,772,503 | `rebuild` 673,712; all others 0 | 219 million |
| 2,000 radios, lead of 5 ms | `rebuild` 477,791 | `rebuild` 688; all others 0 | Not run |

Both new findings are probably faults of the records, not of the maps. The fourth round fixed both.

- **The 45 understated ages** are one confirmation of subject 68 for 355 s, shown by three observers.
  Its last recorded frame is from 340.209 s, so its next slot was at 355.209 s. Its host was killed at
  about 355.2 to 355.3 s, and that host's frame records end at 355.181 s. The scorer, which uses the
  subject's log, accepts the age. The frame was most likely sent and its record lost, but the records
  cannot prove it. If so, `frames.csv` and the byte count omit the last frames of a killed host.
- **The frame while stopped** is at 213.72 s. Its host resumed at about 213.7 s, and the inferred
  `resume` event is at 214 s.

## Fourth round, at commits 0a25636 and 391f11f

The core now has listen-before-talk and gossip. A different model ran this round. It wrote neither the
checker nor the repair, gossip or catch-up logic, but it did write the core's conditional frames and the
record changes below. The promises are those listed above, and the checker is unchanged.

### The third round's open findings

The old records were not available, so I confirmed both mechanisms in new runs instead.

- **Understated ages.** A medium forwards a frame before its start, but only the sender's host recorded
  it, and synced once a second. Now every host records every frame. In seven runs with host failures, 4
  to 63 frames were only in other hosts' records; those that I looked at were from a host's last seconds. Before, `frames.csv`
  and the byte count would have lacked them, while the maps showed their content.
- **A frame while stopped.** Outages were inferred in whole seconds, so a host that resumed at 213.7 s
  was paused until 214 s. An outage now shrinks to exclude the frames of the host's radios; one run's
  pause ends at 217.866 s. That scores more, not less. The price is that `frames.while_stopped` cannot
  fire at the edge of an inferred outage. For a scenario's own faults it is as strict as before.

### Real processes

[cluster-runs-with-relays.md](cluster-runs-with-relays.md) has the commands. These are all runs that were long
enough for `rebuild`; none was replaced by another. The failure runs at 391f11f repeat those at 0a25636
because the core changed.

| commit | run | report | checker | live share | bytes |
|---|---|---|---|---|---|
| f51f55c | 400 radios, one host, 600 s | No violation | Not run | 100.00% | 185 |
| f51f55c | Four hosts with failures, seed 102; host 3 lost power instead of its disk | No violation | All 0 | 99.97% | 396 |
| f51f55c | Clock disagreement | No violation | All 0 | 100.00% | 289 |
| 102e205, with the root's gap | 2,000 radios | **`rebuild` 12,289** | All 0 | 97.3% | 154 |
| First gossip core | Four hosts, 200 s, four runs | No violation | Not run | 99.995% or more | |
| 0a25636 | Four hosts with failures, seeds 102, 104, 105 | No violation | All 0 | 99.99, 99.98, 99.97% | 348, 349, 359 |
| 0a25636 | Clock disagreement | No violation | All 0 | 100.00% | 286 |
| 0a25636 | 2,000 radios | **`rebuild` 4,909** | `rebuild` 80; all others 0 | 96.1% | 175 |
| 0a25636 | 400 radios, one host, 1,800 s | No violation | All 0 | 100.00% | 142 |
| 391f11f | Four hosts with failures, seeds 102, 104, 105 | No violation | All 0 | 99.99, 99.99, 99.98% | 351, 342, 353 |
| 391f11f | Clock disagreement | No violation | All 0 | 99.99% | 331 |
| 391f11f | 2,000 radios | **`rebuild` 24,346** | All 0 | 94.7% | 202 |

The failure runs had 12 observers, three on each host, and about 6,400 views each. In two of the
2,000-radio runs, none of the checker's eight observers had a `rebuild` violation.

In the simulator at a lead of 5 ms, the core before gossip showed an older last known position after a
storage loss in at least 4 of 64 runs with overlapping faults, over eight variants of listen-before-talk. With
gossip, none of 24 did.

## Fifth round, at commit d331667

A model that wrote none of the product ran this round. It reviewed the checker against the contract
and the documents, and closed these gaps before the runs:

| gap | change |
|---|---|
| Only 4 to 12 observers were checked. | All radios are, in groups. Estimates and fixes are compared within a group. |
| A view that is never served violates nothing. | `report.missing_views`, `views.while_stopped`, `views.repeated` |
| Nothing checked that a fix follows a report since the boot. | `catch_up.report_before_boot` |
| One host's cut-off disabled `scored.omitted` for all pairs. | It does so only for pairs that it separates. |
| `rebuild` trusts the `scored` column. | `unscored_not_rebuilt_count` counts the settled pairs that the column excuses. It was 0 in every real run. |
| Host outages are inferred by the product. | They match the applied faults. A second pass with the applied partition in the scenario file also bounded the ages across it. |

These are all runs at this commit; none was replaced by another.
[cluster-runs-with-relays.md](cluster-runs-with-relays.md) has the commands.

| run | views checked | report | checker | live share | bytes |
|---|---|---|---|---|---|
| 400 radios, one host, 1,800 s, seed 141 | 720,400 | No violation | All 0 | 100.00% | 145 |
| Four hosts with failures, seed 142 | 213,595 | No violation | `estimate_differs` 28,866; all 0 after the correction | 99.98% | 339 |
| Seed 143 | 213,644 | No violation | All 0 | 99.93% | 365 |
| Seed 144 | 213,728 | No violation | All 0 | 99.98% | 364 |
| Clock disagreement, seed 145 | 167,665 | No violation | All 0 | 100.00% | 342 |
| 2,000 radios, seed 146 | 842,000 | **`rebuild` 28,664** | `rebuild` 28,664; `estimate_differs` 70,714, and 0 after the correction | 92.8% | 186 |

**`authenticity.estimate_differs` was wrong,** and `report.verdict` fired with it. A radio predicts for
the nearest second, as `docs/report-format.md` allows, but the checker grouped views by the second in
which they were served. Observer 168's view at 145.55 s showed exactly the estimate that all
observers of its group showed at 146 s. The check now groups by the nearest second, and skips only a `time_s` that ends
in .50, which may belong to either. It ran again on the same records: in full for the failure runs, and
for 2,000 radios on seconds 385 and 386 of the one group, where the old check counts all 70,714. No
second model has reviewed this correction.

**Accuracy under host failures is worse than in the fourth round.** The p50 foot radius was 85 to 165 m,
and is 135 to 389 m. Part of that is the workloads. But on the fourth round's tracks and 16 seeds, with
outages 2 s earlier, the simulator's mean also rose from 103 to 122 m. The real runs of seeds 143 and
144 lie above the simulator's range for their tracks: 177 m against 106 to 128 m, and 389 m against 111
to 243 m. I did not find the cause of either.

### Simulator

Another model, which wrote none of the code, reviewed the core's changes and recorded 14 runs with
overlapping faults (`write_fault_scenario.py`, seeds 8301 to 8314), each with 19 to 22 observers.

| runs | violations | vanished entries |
|---|---|---|
| 13 with 400 radios, some with a quarter switched off or a lead of 5 ms | None | 0 to 240; some in 11 runs, 1 to 25 s late on the recorded observers |
| One with 1,000 radios | **`ordering` 10, `rebuild` 11,712** | 15,935 |
| Six with 400 radios, 80% driving, a range of 1,200 m, 30% loss and restarts | **`rebuild` 15,345 to 221,774** | 749 to 4,335 |

Its review found two defects before that commit. One equal anchor released an old last known position under
overload, and a congested gossip frame skipped urgent notices. Both are fixed, and got their [regression tests](bugs/fixes-without-regression-tests.md) later.
The first fix raised the vanished entries of three overload seeds from at most 35 to at least 749. With 1,000 radios,
a radio that resumed from a 600 s pause lacked two raised flags for about 150 s; that is open.

A model that had not written the correction of `authenticity.estimate_differs` reviewed it. Grouping by the nearest second
is what the report format states. Views served at exactly x.50 s are now not compared.

## Sixth round, at commit cbaff92

Two models that wrote none of the product ran this round; no person did. The first tested the fixes of known
wrong answers and lost emergencies as they landed, from 91d8b98 on. The second repeated its main runs at cbaff92.

### Method

The radios were real processes on one shared, loaded host, connected through `ridgeline medium` on loopback. Scripts
killed and paused them, replaced their state directories, made their writes fail, and fed them from a mock gpsd. They
checked `/api/view`, `/health` and CoT over UDP and TCP. The scripts are not in the repository.

The 100-radio runs add random faults, two partitions, a GNSS outage for six radios and emergency requests, at a transmit
lead of 30 ms. A separate checker compares each view and CoT event with the true tracks and the request log: `radius`,
`authenticity`, `ordering`, `staleness`, `rebuild`, vanished entries and flags. It does not check airtime or energy.

### Results

| commit | run | result |
|---|---|---|
| cbaff92 | 100 radios, 780 s: 180 kills, 40 pauses, 252 requests, 6.8 million entries, 77,086 CoT events | No violation and no vanished entry; 99.99% of the scored entries live. Flag latency at most 9.7 s. **Two requests were lost,** a raise and a clear: the sender was killed 0.3 s after each, and its storage replaced. |
| Earlier | Two such runs: 285 kills, 97 pauses, 372 requests, 12 million entries | No violation. Flag latency at most 7.3 s. **Two requests were lost** in the same way. |
| cbaff92 | `cluster`, 100 radios, 480 s, 40 restarts; each `fdatasync` takes 150 ms under one shared lock | No violation, and a full view at most 83 s after a restart. **6 vanished entries.** |
| cbaff92 | Simulator, `overlapping.toml`, 36 seeds | **7 seeds violate `ordering`,** and one `rebuild`. 62 vanished entries in 10 seeds. |
| 9f8a682, not applied | The same on 104 seeds, with an earlier version of the [rule in 3b638d0](last-known-evidence.md) | **3 seeds violate `ordering`.** About 275 vanished entries per seed. |
| Earlier | Batteries, differing origins, receivers, the map, the report, elevation grids and input files | Passed, except for the shared time error below. |

Flag latency covers the requests that were echoed within 20 s. Two more checks fired in the 100-radio run at cbaff92:

- After a clear, a raise and a clear within 3 ms, 75 maps showed the flag again for up to 5 s. That is the order of the
  requests, but no frames were recorded to confirm that the maps showed the new raise.
- 45 final CoT alert states differed from the map. That check was wrong: it took a placeholder's cancellation for the
  alert's. Compared by `uid`, all 600 agree.

Real ATAK clients, TAK servers and PPS hardware were not checked.

### Findings fixed

| finding at 91d8b98 | result at cbaff92 |
|---|---|
| Without GNSS, an older clear undid an acknowledged raise after write errors or with restored storage. | In four runs, the raise was on all maps at most 17 s after the partition ended. |
| When a TCP server stopped reading for 40 s, the radio reconnected, and 133 older events followed newer ones. | It keeps the connection. No event was out of order in two runs. |
| A restart of the CoT sender moved an active alert to the origin for 40 s. | The alert stays at the person's position. The placeholder has its own `uid`, and is cancelled 40 s later. |

### Findings still open

- **A last known position can move back after a storage loss,** as the `overlapping.toml` seeds show (151, 165 and 910023,
  for example).
- **Old storage with failing writes** shows a position 60 s older than the one that a connected neighbor holds. Commit 4b05fd3,
  after cbaff92, withholds that position: the same run then shows `unknown`. With empty storage and failing writes, the entry
  is `unknown` at cbaff92 too.
- **On a slow disk, last known positions return late** after a restart with kept storage. A second run had 13 vanished entries,
  up to 6 s late. Host load is not the cause: no deadline was missed, and a simultaneous run without the delay had none.
  The median radius on foot was also 463 m, and a radio served no view for up to 20 s.
- **A synced request is lost** if no other radio has received it before its sender's storage is replaced.
- **A cleared emergency can return on all maps,** although the contract says that no older request undoes an acknowledged
  clear. It did when storage with a provisional raise was restored, and when an isolated radio with empty storage cleared
  its flag and restarted. [The limits](../docs/emergency.md#limits) state both.
- **A restarted CoT sender shows a stored flag that was cleared while it was down,** as a placeholder alert for 40 s.
- **A shared GNSS time that was ahead locks its radios out** after the correction. Maps were live 72 s later for an error of
  60 s, and 312 s later for 300 s; the target is 60 s. `/health` fails meanwhile, and
  [the manual](../docs/gnss.md#time-corrections) states it.

## Seventh round, at commit 636b57e

A model that wrote none of the product checked `--protocol slotted`. No run violated `radius`, `authenticity`,
`ordering`, `staleness`, `airtime` or `energy`, and none crashed or hung. At this commit the protocol shows no
`recovered` entry, so the order of last known positions was not exercised.

`ridgeline cluster` ran 60 radios over 9 km x 1.5 km for 540 s on loopback, with 36 kills (11 with empty and 8 with old
storage), 8 pauses, a partition of 90 s and a GNSS outage. A client sent 76 raises and 65 clears over HTTP, and recorded
30,546 views. A new script, which is not in the repository, compared them with the tracks, the frames and the requests.
The simulator's rows rest on the product's scorer.

| run | result |
|---|---|
| The cluster | **`rebuild` 71** by the script, `check_records.py` and the report alike; 102 vanished entries by the report. No flag was lost, invented or out of order. Flag latency between scored pairs was at most 18.1 s. |
| The 15 files of `scenarios/faults`, `--seed 7701` | **All violate `rebuild`,** 348 to 3,581 times; they share a cold start that already does. Eight have vanished entries. No wrong flag. |
| `fuzz --first-seed 7700001 --seed-count 2500` | **748 seeds fail:** `vanished` 517, `rebuild` 354, `recovery` 166, `emergency` 13. |
| `fuzz --wide --first-seed 7710001 --seed-count 40` | **31 seeds fail:** `rebuild` 25, `vanished` 20, `recovery` 19, `emergency` 1. |

The default protocol has no wrong flag on the 13 `emergency` seeds; it was not run on the wide one.

| seeds | cause |
|---|---|
| 7700422, 7700716, 7701153, 7701540, 7702202, 7702424 | **A restart with kept storage clears an acknowledged raise** if the subject misses no round. Its first anchor has no flag, `ReportQueue::merge_uplink` converts it to a step, and `SubjectTable::adopt_flag` infers a clear. Two real processes with `first_fix_s = 2` and a restart of 1 s reproduce it, and the sender adopts the clear too. In a trial build, all six passed once `find_delta` refused a step that clears the flag. |
| 7700788 | After 36 of 37 radios lose their storage, 23 flags return at one per 15 s or slower, since an uplink carries one notice. |
| 7700872 | A raise was lost with its sender's storage before any radio received it. The scorer took an earlier raise for it. |
| 7700412, 7701910, 7702111, 7702242, 7702452, 7710040 | Flags are missing after 62 to 381 simultaneous raises. Congestion is likely, but these were not traced. |

## Eighth round, at commit 00c4f83

A model that wrote none of the product checked `--protocol slotted`, which now shows last known positions, beside the
default protocol. No run violated `radius`, `authenticity`, `staleness`, `airtime` or `energy`, and none crashed or hung.
No run was replaced by another.

### Real processes

`ridgeline cluster` ran seeds 8801 to 8803 with both protocols at once on loopback: 60 radios over 8 km x 1.2 km for 550 s,
of which 27 to 37 boarded a vehicle. Per protocol, the three runs had 139 restarts (43 with kept, 43 with empty and 53
with old storage), 27 permanent kills, 21 pauses and three partitions of 90 s. A client sent 245 raises and 149 clears over
HTTP, and recorded every radio's `/api/view` each second.

A new script, which is not in the repository, compared those views with the tracks, the faults, the frames and the requests.
It detected each of five defects injected into a copy of one record. It trusts the `scored` column, and the faults leave
only 22 to 25% of the entries scored.

| figure | `slotted` | default |
|---|---|---|
| Views | 88,267 | 88,180 |
| Violations and vanished entries, by the script, `check_records.py` and the report | 0 | 0 |
| `recovered` entries | 96,328 | 96,188 |
| Their first view after a restart | 117 to 118 s | 117 to 118 s |
| Scored entries that were live | All | All |
| Bytes per radio per minute | 364 to 389 | 842 to 984 |
| Maps with a flag that was cleared over 120 s earlier, while scored | **1** | 0 |
| Acknowledged raises lost with the sender's storage | **1** | **1** |

### Simulator

These counts rest on the product's scorer. The command is `fuzz --first-seed 8840001 --seed-count 1500`.

| failed seeds | `slotted` | default |
|---|---|---|
| All | **30** | **1** (8840063) |
| Of 1,318 with up to 60 radios, 157 with up to 200, and 25 with up to 400 | 5, 10, 15 | 0, 0, 1 |
| `ordering` | 5: 8840063, 8840197, 8840309, 8841230, 8841445 | 0 |
| `rebuild` | 22, of which 16 begin at the cold start; the smallest are 8841410 (29 radios) and 8841463 (48) | 1 |
| `vanished` | 12; the smallest are 8840263, 8841300 and 8841332 (48 to 54 radios, kept storage) | 0 |
| `recovery` | 9; the smallest is 8840442 (126 radios) | 1 |
| `emergency` | 1: 8841389 (351 radios) | 0 |

The three cluster scenarios, without the client's requests, also ran with seeds 8801 to 8830 at a transmit lead of 5 ms.
One of the 90 `slotted` runs failed: the third scenario with seed 8826 had 9 vanished entries. No default run did.

### Findings

- **A last known position is shown without any neighbor's answer, and violates `ordering`.** Four radios stand 100 m apart,
  with `first_fix_s = 2`. Radio 3 walks and is killed at 250 s. Radio 0 boots with old storage at 350 s, and is partitioned
  from 414 s on, just before its first query. In the simulator, 20 of 20 seeds (8801 to 8820) violate `ordering`; seed 8804
  shows the position of 30 s after that of 240 s. The default protocol passes all 20, and so does `slotted` with the
  partition at 417 s. One real run had a vanished entry instead, until its end at 510 s, while the default protocol showed
  the right position. By the source, `WitnessTable::get_confirmed_end` confirms all subjects if the witness list is empty
  or no witness is responsive. The five fuzz seeds, with 141 violations, were not traced.
- **A missed clear is not always repaired.** On seed 8803, radio 16 cleared its flag at 146 s, and the clear was echoed.
  Radio 19 was paused from 110 to 240 s. It showed the flag until 387 s, on a live entry from 249 s on, and dropped it only
  after the subject had restarted and made a new request. With the default protocol it did so at 245 s. The scorer has no
  check for a late clear, so `fuzz` cannot find this. Six radios with pauses of 30 to 130 s did not reproduce it. A likely
  cause is that `SubjectTable::set_track` adopts only a raised flag, so an anchor never replaces a missed clear.
- **A synced raise is lost with its sender's storage,** as in the sixth round: radio 29 on seed 8802 with `slotted`, and
  radio 21 on seed 8803 with the default protocol. Each was killed 0.5 s after the request, and restarted with old storage.

## Ninth round, on coded gossip

The tester is a model that had written none of the code. During the round it added the checks of orders and the comparison with the simulator to `benchmarks/check_load.py`,
and changed one thing in the product: the [priority of a radio's thread](#skipped-slots). Each real run was made once, and all are listed.
One more was void: other test processes held eight of its fixed HTTP ports, so the checker now reserves its ports.

### What is promised now

The [table above](#promises-and-checks) still holds. The manual adds these, which `check_load.py` checks from what HTTP and TAK clients send and get:

| promise | checks |
|---|---|
| No flag is invented. An acknowledged request is on every connected map within 120 s, and no older one undoes it | `emergency.*_not_invented`, `*_within_120_s`, `*_kept`, `*_not_lost` |
| The sender sees truthfully whether its request is pending, sent, echoed and acknowledged | `emergency.accepted_*`, `.sent_means_frame_on_air`, `.acknowledgement_needs_sync_or_echo`, `timing.echoed_*` |
| A greater `emergency_version` is that of a later request, on all maps | `emergency.version_*`, `api.version_matches_binary_view` |
| `confirmed` is the sender's own prediction for its last report | `authenticity.confirmed_position` |
| No order, end, delivery or acknowledgment is invented, and no ended order returns | `orders.*not_invented`, `.only_addressees`, `.not_revived` |
| An order, its end and each receipt reach a connected radio within 120 s | `orders.*_within_120_s` |
| JSON, the event stream, GeoJSON, GPX and TAK show the same truthful map | `radius.*`, `api.*_matches_binary_view`, `tak.*` |
| `/health` fails during a fault, and only then | `api.unhealthy_*`, `timing.healthy_while_scored` |
| The key is in no response, log or state file | `security.*` |

Not checked: zones, history, key changes, replaced orders, a second command radio, and command's acknowledgment of an emergency.

### Questions for several machines

These were written before the machines were borrowed. One machine can lose neither its power nor its disk, and this one is
too busy to tell a late timer from a late protocol.

1. Do 400 real radios at six hops keep every promise through a power loss, a partition and a destroyed host during the mass departure? Four hosts are the fewest
   that give each fault its own host and spare one. At about 16 radios per core, they need 6 cores each.
2. Do 2,000 real radios on the current protocol keep them through a departure of all and the loss of a host, do they match the simulator, and does the medium miss under 0.01% of the deadlines?
   That takes 16 hosts of 8 cores, since 62 radios per core were [too many](real-time-medium.md#why-62-radios-per-core-are-too-many).
3. Do both answers still hold after the protocol's later changes, and does the largest roster that the simulator holds, 3,000 radios, run as it does there? That takes 24 more hosts of 8 cores.

### Results

**No run had a wrong radius, fix, order of fixes or age, an exceeded budget, a lost or late flag, or a false or late order.** What fails is `rebuild`, and accuracy, under heavy faults at six hops.
Commit 0a09beb1 has the round's protocol changes, apart from fixes for failing tests that came after it.

`check_load.py --geometry six-hop` ran 400 processes on one machine at a load of 30 to 100, with 30 random faults, three faults of a medium, and 139 to 189 emergency requests.
Late frames and empty slots omit the media's own faults. The simulator's figure for the same faults is in parentheses.

| commit | seed | orders | `rebuild` | live share | bytes | late local frames | empty slots | raise: p99, worst |
|---|---|---|---|---|---|---|---|---|
| 6108c66c | 7301 | No | 68,119 (63,602) | 95.1% (94.7%) | 909 (968) | 2 of 60,977 | 1.5% | 4 s, 5 s |
| 6108c66c | 7302 | Yes | 0 (41) | 99.0% (99.4%) | 834 (814) | 27 of 57,031 | 3.5% | 13 s, 14 s |
| With the thread's priority | 904 | Yes | 667,996 (853,548) | 87.2% (85.8%) | 908 (941) | 0 of 57,285 | 2.5% | 6 s, 6 s |
| 0a09beb1 | 7301 | Yes | 70,158 (93,627) | 92.9% (93.7%) | 1,047 (1,134) | 1,080 of 71,443 | 5.8% | 8 s, 9 s |

Each run checked over 570,000 values of `confirmed`, and over 40,000 changes of `emergency_version`. The other findings:

- In each run, 3 to 12 radios showed an older flag of their own after they had lost their storage, which is a [stated limit](../docs/emergency.md#limits).
- On seed 7302, one map showed a clear for a second with a version below that of an earlier raise. Its sender had old storage and no time. The other maps took the reissued clear.
- On seed 904, 3 of 20,663 last known positions were up to 30 s older than a neighbor's, 120 s after the restart.
- In the last two runs the checker got no views for up to 11 s, from hundreds of radios at once, and `timing.*` fired. I take that for stalls of the machine.
- The simulator's replay of seed 7301 at 6108c66c has 136 wrong flags, such as a clear that was late across the bridge described below. The processes had none.

On several machines, `ridgeline cluster` scored all maps, and `check_records.py` those of 20 to 31 observers. [docs/cluster.md](../docs/cluster.md#measurements) has the scenarios, and more on the last three rows.

| commit | radios, seed | `rebuild` | live share | bytes | late frames: local, from other hosts | `check_records.py` |
|---|---|---|---|---|---|---|
| 6108c66c | 400, 7311 | 888 (238) | 99.13% (99.68%) | 514 (488) | 2, 0 | `rebuild` 4 |
| 6108c66c | 2,000, 213 | 0 (0) | 99.85% (99.97%) | 129 (120) | 21, 0 | 0 |
| 0a09beb1 | 400, 7312 | 0 (0) | 99.96% (99.97%) | 455 (439) | 1, 0 | 0 |
| 0a09beb1 | 2,000, 214 | 0 (0) | 99.95% (99.97%) | 126 (120) | 10, 0 | 0 |
| 0a09beb1 | 3,000, 215 | 0 (0) | **89.09% (99.17%)** | 149 (148) | 85, 0 | 0 |

Seed 7312 may just be easier than 7311. Simulated on three channel seeds, 7311 went from 65, 238 and 2,588 violations to 0, 0 and 368 at 0a09beb1, and its merge still takes two minutes.
Seed 904 went from 853,548 to 341,908, and without orders from 8,375 to 12,034.

**3,000 radios do not match the simulator.** From minute 7 on, the live share was 98, 88, 77, 67 and 60%, and the run ended before it recovered. The simulator stayed above 97.8%.
One host lost 48% of its CPU time to the hypervisor, and its radios skipped 14% of their slots, against 1.1% overall. But all hosts' radios were equally stale. My guess is that a channel without margin does not absorb
the repairs for those slots; I did not test it.

The medium's limit of 0.01% holds for the frames of other hosts, of which none was late. Of the local frames, 0.002%, 0.014% and 0.07% were late in the last three runs.

### Where the time goes

The run of 2,000 radios at 0a09beb1, with that of 3,000 in parentheses.

| bytes per radio per minute | total | by purpose |
|---|---|---|
| Processes | 125.9 (148.8) | delta 56.7, control 37.6, overhead 18.1, tag 10.4, header 2.5, anchor 0.5, confirmation 0.1 |
| Simulator | 120.5 (147.9) | delta 54.3, control 34.3, overhead 18.1, tag 10.3, header 2.3, anchor 0.9, confirmation 0.1 |
| Oracle, on seed 212 and without the loss of the host | 61.6 | uplink 25.4, gather 5.5, spread 27.3, anchor 3.4 |

Seconds until a share of the machines had finished. The phases of the radios are from 18 (19) recorded maps, so their last column understates the tail. Fixes have the median and the 99th percentile.

| phase | half | 90% | all | limit for all |
|---|---|---|---|---|
| Cold start, from the first fix | 64 (215) | 68 (217) | 86 (217); 102 among all maps | About 12 |
| One fix, from 180 to 300 s | 4 / 11 (7 / 20) | 6 / 14 (10 / 22) | 7 / 17 (11 / 23) | About 0.03 |
| One fix, from the departure on | 6 / 20 (14 / 65) | 9 / 26 (19 / 81) | 11 / 28 (20 / 85) | The same |
| Three emergencies, on all maps | 5 (5) | 13 (10) for 99% | 17 (17) | The same |
| The lost host's radios are all stale | 60 (60) | 60 (60) | 60 (60) | 60, by the contract |
| From the end of the run: hosts stop waiting for the lost one's records | 31 (31) | 31 (31) | 31 (31) | `--merge-timeout-s` |
| They have measured their views, waited for its results, and loaded the records | 80 (129) | 82 (130) | 83 (134) | Twice that |
| They have written the report and the recorded views | 108 (189) | 120 (205) | 124 (246) | Not counted |

The limits are those of the [earlier table](real-time-medium.md#where-the-time-goes). During the run, the median host spent 6% (8%) of its CPU time in programs, 10% (13%) in the kernel and under 1% waiting for the disk,
and was idle for 81% (74%). So the radios wait for the channel, and not for the hosts: 99.7% (98%) of the deliveries took under 64 ms, and a fix takes seconds. After the run, half of the time is two timeouts for the lost host.
Among 3,000, the three hosts that finished last were among the four from which the hypervisor withheld the most. Real processes do not trace reports, so their delay is not split by cause. These runs had no restart and no merge.

### Why `rebuild` fails at six hops

Earlier runs had left these violations untraced, and a loaded host was the suspect. **The cause is the protocol.** At commit 6108c66c the simulator, which has no late frame,
gives the same result for the same faults: 63,602 violations against 68,119 on seed 7301. Four machines with 2 late frames still had 888.

- **Recovery crowds out the reports.** In the worst minutes a radio sends 1,400 to 1,650 B per minute, of which under 200 B are deltas. Unslotted frames of the reconciler are
  320 to 680 B, and anchors 170 to 280 B. Lost steps then ask for more anchors.
- **A weak bridge starves.** On seed 7301, the ring's two halves hang on a few links of about 1,550 m from 480 s on. While both halves recover, the radios at those links hold only 20 to 45 of
  the other half's entries live, for over two minutes. The pairs across are scored briefly from 570 s on, and that gives most of the violations.
- **There is no single trigger.** I simulated subsets of the four machines' faults on seed 7311. The last column is the time from the end of the partition to a fully live map, whose limit is 45 s at p99.

| faults | `rebuild` | merge, p50 / p99 (s) |
|---|---|---|
| The three host faults, without the departure | 0 | 42 / 74 |
| Only the partition, in the departure | 0 | 59 / 69 |
| The three host faults, in the departure | 0 | 67 / 72 |
| Those and 25 flags | 0 | 66 / 78 |
| Those and 16 restarts with old or empty storage | 0 | 79 / 101 |
| Those and 4 radios that die | 0 | 104 / 115 |
| All of these, 5 pauses and an order; three channel seeds | 65 to 2,588 | 125 to 144 / 146 to 160 |

**An order makes it much worse.** On seed 904, half of the radios restart at 321 s, and an order to everyone follows 11 s later. The processes had 667,996 violations without one late frame, and the simulator 853,548.
Without the orders it has 8,375. An earlier run of the same faults, without orders and at commit fd0200a, had 1,390. Receipts take 440 B per radio in the worst minute.

I tried to make receipts yield while many radios contend, on the protocol with airtime shares, and with only the order to everyone. Each cell has channel seeds 904 and 1:

| blocks of receipts in a digest | `rebuild` | late order statements |
|---|---|---|
| Unchanged | 166,896 and 162,240 | 0 and 0 |
| Above 10 contenders only one, after a wait that grows with them | 54,519 and 62,570 | 1,972 and 1,222 |
| None above 25 contenders | 54,355 and 56,997 | 5,718 and 5,197 |
| Almost never any | 18,437 and 12,952 | 18,964 and 14,799 |
| No order at all | 876 and 311 | |

Each variant trades one broken promise for two, so none was kept. Not tried: sending receipts only toward the post, instead of to every radio.

### Skipped slots

The medium's deadlines do not show all of a host's lateness: a radio whose timer is late submits no frame at all. `check_load.py` now counts the reports without a frame.
A radio's protocol thread had the priority of its HTTP threads and of every other program. It now takes a nice value of -10 if it may. Three pairs of simultaneous runs of 200 radios, at a load of 54 to 74:

| slots skipped, of 1,200 | first pair | second | third |
|---|---|---|---|
| Before | 4.7% | 3.3% | 7.1% |
| With the priority | 0.7% | 1.4% | 1.0% |

### Earlier finds

121 scripts reproduce earlier finds on real processes. 111 pass, both at 6108c66c and at 0a09beb1. Three of those first needed the name of a protocol that still exists. The other ten:

| scripts | cause |
|---|---|
| 4 | [Known issues](../docs/known-issues.md): a raise lost with its only storage, an isolated radio's old flag, a TAK server's unread events, and the wait after a time correction |
| 1 | It models a TAK Server that repeats every alert. The product's alert type is [not repeated](../docs/tak.md) |
| 1 | It expects an acknowledgment for a clear without time, storage and neighbor, which is no longer given |
| 1 | It tests the removed `slotted` protocol |
| 3 | Not run: they need a build of commit fe364f0, whose stored state `tests/compatibility` opens |

## What the records cannot show

This concerns `check_records.py`.

- **GNSS samples and the subjects' logs.** An invented fix within 9 m of the truth passes if all
  observers agree on it. An estimate is compared between observers, not with the subject's own.
- **Frame contents.** An age is only bounded by the subject's last frame. An age that is understated
  while the subject keeps sending is found only if the radius is then too small.
- **Links.** The `scored` column is trusted for pairs that are settled but far apart. A regression
  after a storage loss cannot be classified, since that depends on what the neighbors held.
- **Listening and storage syncs.** Energy is bounded, not measured, and no record covers a whole shift.
- **Emergency flags,** and the maps of radios that are not observers.

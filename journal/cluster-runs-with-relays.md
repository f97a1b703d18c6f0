# Cluster runs of the protocol with elected relays

The hosts are virtual machines with AMD EPYC cores, 4 GiB per core and an MTU of 1,500 bytes. Their
traffic goes through tunnels that use the same cores, and their speed can differ by a factor of two.
`generate.py` writes the [recorded workload](../docs/results.md#built-in-and-recorded-movement). All figures are from commit d331667, whose protocol had elected relays.
[The journal](independent-check.md#fifth-round-at-commit-d331667) lists the checks and the earlier runs.
Up to commit 81be83c, `cluster` could restore an empty directory for `storage = "old"`, so earlier results for old
storage may have tested empty storage.

**With 400 radios, each of these runs kept every promise, also through host failures. 2,000 radios violated
`rebuild`. Every run missed some limit of the accuracy contract.**

`benchmarks/check_records.py` checked the views of all radios in each run, in groups of 50 to 250
observers. Add `--record record --observers $OBSERVERS` to a command to get its input, and set
`duration_s` in the checker's scenario file to the run's duration.

## 400 radios on one host for 30 minutes

The host has 8 cores. The last column is from `simulate --transmit-lead-ms 5 --seed N`.

```sh
generate.py reference --duration-s 1800 --evacuation-s 900 --seed 141
ridgeline cluster reference/scenario.toml --report cluster.json
benchmarks/cluster_comparison.py reference/scenario.toml --cluster-report cluster.json
```

| figure | processes | simulator | target | simulator, seeds 141 to 148 |
|---|---|---|---|---|
| Violations | 0 | 0 | 0 | 0 |
| Findings of `check_records.py` | 0 | | | |
| Bytes per radio per minute | 144.8 | 141.9 | within 5%: met, 2.0% more | 139.8 to 148.6 |
| Live share | 100.000% | 100.000% | within 0.5 points: met | at least 99.999% |
| Peak resident memory of a radio | 13.6 MiB | | under 16 MiB: met | |
| Share of a core per radio: mean, highest | 0.10%, 0.12% | | under 1%: met | |
| Share of a core: medium, launcher | 9%, 12% | | | |
| Missed deadlines: local, delivery | 0, 0 | | | |

This is one real run, and the simulator's bytes vary by 6% with the seed. The processes missed three
limits of the accuracy contract: bytes, the p95 aboard radius (625 m) and the p50 foot radius (61.0 m).
The simulator misses the first two on all eight seeds.

## 400 radios on four hosts, with host failures

Each host has 2 cores. `SEED` is 142, 143 or 144. The mass departure begins at 120 s. More than 100
radios are in vehicles from 240 to 300 s with seed 142, and until 450 s with the other two.

```sh
generate.py departure --duration-s 900 --evacuation-s 120 --seed $SEED
ridgeline cluster departure/scenario.toml --duration-s 600 --hosts $HOSTS --host-index $INDEX \
    --key-file incident.key --work-directory run --report report.json
```

| applied to the machine | outage in the reports, within 1 s |
|---|---|
| Host 1 frozen for 20 s | `paused`, 195 to 215 s |
| Host 2 loses power and unsynced writes, and is restarted after 20 s | `down`, 231 to 254 s |
| Host 3 partitioned for 70 s | `cut_off`, 273 to 342 s |
| Host 0 gets SIGKILL, and is restarted after 20 s | `down`, 356 to 379 s |
| Host 3 destroyed with its disk | `down`, 403 s to the end |

The simulator ran these outages as `pause`, `crash` and `partition` faults, on each of the three
workloads with `--transmit-lead-ms 5` and seeds 141 to 148.

| figure | seed 142 | seed 143 | seed 144 | simulator, 24 runs |
|---|---|---|---|---|
| Violations | 0 | 0 | 0 | 0 |
| Findings of `check_records.py` | 0 | 0 | 0 | |
| Full view after a restart: p50, worst | 28 s, 87 s | 27 s, 99 s | 24 s, 72 s | |
| Live share | 99.98% | 99.93% | 99.98% | 99.93 to 100.00% |
| Live share of the worst subject | **97.9%** | **97.6%** | 98.8% | |
| Foot error p95 | **130 m** | **251 m** | **598 m** | 99 to 547 m |
| Foot radius p50 | **135 m** | **177 m** | **389 m** | 105 to 243 m |
| Foot radius p95 | **1,308 m** | **3,054 m** | **3,261 m** | 1,017 to 3,256 m |
| Bytes per radio per minute | **339** | **365** | **364** | 327 to 383 |
| Missed deadlines: local, peer, delivery; unconfirmed frames | 125, 239, 0; 401 | 34, 25, 5; 66 | 54, 35, 2; 189 | |
| Largest clock difference | 2.7 ms | 1.0 ms | 1.6 ms | |

Bold figures miss the accuracy contract, and so do both aboard limits. **The maps stay live and inside
their radii, but are coarse:** the channel is 90 to 97% busy, and under [overload](../docs/protocol.md#load-control)
radios report with more slack. In each run the three surviving hosts wrote identical reports.

## Broken clock agreement

This is the same command with seed 145, `--duration-s 420` and no host failure. Hosts need
[monotonic clocks within 20 ppm](../docs/cluster.md#clock-agreement) of the median rate, and no agreement of wall clocks.

| change | result |
|---|---|
| Host 1's wall clock steps forward by one hour, and back 10 s later | No outage. |
| Host 2's monotonic clock runs 1,000 ppm fast for 40 s (`adjtimex`) | The host stopped its radios 12 s later, and again after 14 s. It rejoined within 5 s each time. The largest clock difference was 10.7 ms. |

No promise was violated, and `check_records.py` found nothing. The live share was 99.998%. The
restarted radios had a full view within 35 s of their first fix.

## 2,000 radios on eight hosts

Each host has 4 cores.

```sh
generate.py large --radios 2000 --duration-s 600 --evacuation-s 240 --seed 146
ridgeline cluster large/scenario.toml --duration-s 420 --hosts $HOSTS --host-index $INDEX \
    --key-file incident.key --work-directory run --report report.json
ridgeline simulate large/scenario.toml --duration-s 420 --transmit-lead-ms 5
```

| figure | processes | simulator | simulator, lead of 0 |
|---|---|---|---|
| `rebuild` violations | **28,664** | **5,109** | 0 |
| Other violations | 0 | 0 | 0 |
| Live share | **92.8%** | **93.2%** | **98.3%** |
| Bytes per radio per minute | **185.7** | **169.6** | **126.0** |
| Peak resident memory of a radio | 14.1 MiB | | |
| Highest share of a core: radio, medium, launcher | 0.30%, 15%, 36% | | |
| Missed deadlines: local; peer; delivery; unconfirmed frames | 173; 3,652; 0; 5,035 | | |
| Views not served | 0 | | |

`check_records.py` counts the same 28,664 violations.

The first bottleneck is the protocol's cold start on the radio channel at a transmit lead of 5 ms. The
simulator has no late frames and violates `rebuild` at that lead too, but not at a lead of 0. The mass
departure begins before the cold start is complete. The first one in the hosts is the latency of the
medium's one thread in bursts: 1.4% of its deliveries were more than 8 ms late, and 0.8% of the frames
from other hosts missed their deadline.

Every host stores the views of all hosts, so the volume grows with the square of the radio count, and
more hosts do not divide it. Each work directory reached 3.7 GiB.

## The transmit lead

A radio builds each frame two leads before its slot, without the frames that end meanwhile.
[Listen-before-talk](../docs/cluster.md#carrier-sense) keeps the turns and slots as they are at a lead of 0, apart from a
gap around the root's slot. These runs are all simulated, and the last three columns are means:

| scenario | lead (ms) | runs with a violation | live share | foot radius p50 (m) | bytes per radio per minute |
|---|---|---|---|---|---|
| The host failures above | 0 | 0 of 24 | 99.987% | 132 | 342 |
| | 5 | 0 of 24 | 99.979% | 143 | 345 |
| Overlapping faults | 0 | 0 of 8 | 99.999% | 80 | 387 |
| | 5 | 0 of 8 | 99.998% | 81 | 400 |
| 2,000 radios as above, seeds 146 to 149 | 0 | 0 of 4 | 98.4% | 115 | 128 |
| | 5 | 3 of 4 (`rebuild`) | 94.8% | 120 | 154 |

The overlapping faults are those of `benchmarks/write_fault_scenario.py --departure-s 400` with seeds 141
to 148, on the tracks of `generate.py --duration-s 1200 --evacuation-s 400 --seed 147`. 13 of those 16
runs have up to 96 [`vanished_entries`](../docs/report-format.md#violations).

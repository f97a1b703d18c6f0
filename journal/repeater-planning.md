# Repeaters and their planning

## Problem

On the suite's three ridge sites only 28 to 53% of the pairs are connected under the pessimistic terrain
model, and the product could not say where a repeater should go.

## Repeaters

A repeater is an ordinary radio with a stationary track, appended after the people, so the protocol,
the faults and the cluster needed no new concept. Three things did change:

- Unequal power makes links asymmetric. `LinkModel` stays symmetric at the scenario's power, the channel
  adds each frame's own power as before, and the scorer takes the weaker direction.
- Frames carry a power index, and receivers use the steps between levels. So a repeater has one
  `tx_power_dbm` that shifts all levels, not a list of its own.
- A mast on flat ground needs the terrain loss without a grid. The simulator's background job assumed
  that no grid means no terrain losses, which would have been a data race. Reading the code found it, not a
  test. It now asks the link model.

400 people and one repeater would have got the large roster's looser limits, so the scorer chooses them by
the number of people. The protocol's `is_large_roster` still counts radios.

## Search

The problem contains set cover and Steiner tree. The search is greedy by gain per repeater, with chains
from a breadth-first search over the candidates, since no single site helps a distant division. Moves,
removals and two-for-one exchanges follow. No exact solver was tried, so the gap to the minimum is unknown.

**First design: islands.** People connected without a repeater were merged into one node. That took 5 to
8 s on six threads, but could not count hops. Only 95.4 to 98.6% of the pairs were connected at a and b.
Scoring the same links without the 10-link limit gave 98.7 and 99.1%, so the limit was the cause.

**Second design: a hop-limited search over bit sets,** which stops as soon as the deficit exceeds the
limit. Pessimistic model, radio 0 as the command post, pairs of people connected on seeds 1 and 3:

| hop limit | repeaters a / b / c | a | b | c | time |
|---|---|---|---|---|---|
| none (islands) | 14 / 14 / 13 | 95.3, 98.0% | 95.7, 97.5% | 99.3% | 5 to 8 s |
| 15 | 14 / 15 / 15 | 96.2% | 97.3, 98.3% | 99.6% | 6 to 13 s |
| **13** | 15 / 15 / 15 | 98.4, 98.6% | 99.3, 99.4% | 99.1, 99.2% | 7 s |
| 10 | 29 / 30 / 30, target missed | 97.4, 99.9% | 99.4, 99.8% | 99.8, 99.9% | 33 to 46 s |

The first guess was the scorer's 10. It is too strict, because a link with 9.6 dB of margin reaches 1,330 m
and a scored one 2,050 m. 15 hops cover the same distance as 10 scored links, but bound only the path to
the command post, not that between two people. **13 was tuned on these cases.** With radio 200 as the
command post and seed 7, which were not tuned on, it gives 99.3, 98.7 and 99.7%. Seed 2 at a gives 97.6%, and
the 20 km square 97.7%: the default does not guarantee 98%.

## What it does not solve

With the protocol of that time and 15 repeaters, 98 to 99% of the pairs are connected and only 83 to 98%
are live, and every run violates `rebuild`. More sites are not the remedy for that; the dissemination is.
The default terrain model needs 0 to 2 repeaters where the pessimistic one needs 15, so the choice of the
model matters more than the search. Neither was compared with field measurements.

One simulated hour of 400 radios on ridges takes about 110 s of CPU time, hence `--max-simulated-s`.
Its first default of 1,800 s [missed what happens later](bugs/plan-confirmed-half-an-hour.md).

## Results with elected relays

With coded gossip, five of six such plans are confirmed; docs/planning.md has those figures. These are the earlier ones.

400 people with recorded movement walk a 10 km x 4 km perimeter for an hour, at three sites of the
Jacksboro elevation grid (75 m cells). Neither input is in the repository. The figures are for commit 5d8f150. Ranges are over seeds 1 to 3;
"before" is seed 1 with `--max-repeaters 0`.

```sh
ridgeline plan SITE.toml --set command_post=0 --set terrain.model=MODEL --output plan
```

| terrain model | site | repeaters | pairs connected, before | with the plan | everyone live, before | with the plan | runs that violate `rebuild` |
|---|---|---|---|---|---|---|---|
| `delta-bullington` | a | 2 | 83.7% | 99.1 to 99.3% | 90.2% | 99.2 to 99.4% | 0 of 3 |
| | b | 2 | 87.0% | 98.5 to 98.8% | 92.7% | 99.0 to 99.2% | 2 of 3 |
| | c | 0 | 99.7% | 99.7 to 99.9% | 99.9% | 99.9% | 0 of 3 |
| `pessimistic` | a | 15 | 35.3% | 97.6 to 98.6% | 52.7% | 83.3 to 86.7% | 3 of 3 |
| | b | 15 | 28.1% | 99.2 to 99.4% | 33.4% | 84.7 to 86.7% | 3 of 3 |
| | c | 15 | 53.2% | 98.9 to 99.2% | 72.7% | 96.6 to 97.6% | 3 of 3 |

**The repeaters connect the radios, but the protocol does not keep up over so many hops.** Under
`pessimistic` no plan is confirmed. Under `delta-bullington`, the median radius on foot is 339 m at a and
444 m at b (seed 1), against the hard limit of 75 m; only c has the hard column's accuracy.

These times are for people spread over a 20 km square of that grid (`generator.layout = "area"`), from
one run each with `--threads 6` on a busy AMD EPYC. Both plans, simulated for 1,800 s, miss `rebuild`.

| people | options | repeaters | time | CPU time |
|---|---|---|---|---|
| 400 | | 8 | 44 s | 218 s |
| 400 | `--survive-loss` | 14 | 72 s | 282 s |
| 400 | `--survive-loss --seed-count 0`, `pessimistic` | 30, target missed | 80 s | 325 s |
| 2,000 | `--seed-count 0` | 4 | 45 s | 227 s |

# The cause of each gap at the command post

## Problem

A low live share does not say whether to add a repeater, replace a battery or lower the traffic.

## Options

| option | result |
|---|---|
| Trace each lost frame | Not built. A report travels in many frames over several paths, so no single drop is the cause, and the cluster has no such trace. |
| Use the scored pairs: a gap is congestion if the pair is scored, else terrain | Not built. It would call a crashed relay, an empty battery and a partition "terrain". |
| Search the true links each second, with and without the faults | Chosen. It needs only the scorer's inputs, so it serves every protocol and the cluster. |

A gap starts up to 60 s after its cause and ends after it, so a cause stays in force for the 120 s that
scored pairs also allow. Congestion is the remainder. The scorer cannot see the protocol's energy
state, so it blames a running radio's battery only near the limits of the `energy` promise. In the
last hours of a shift the protocol repays its lead and sheds load earlier, which the scorer
[estimates](bugs/shedding-relay-read-as-congestion.md).

## Cost

`perf record ridgeline simulate SCENARIO --threads 1 --set command_post=0`, on a shared AMD EPYC machine. The
share includes the link searches of the scored pairs.

| scenario | share of samples |
|---|---|
| `lumen-ridge.toml`, 600 s | 0.3% |
| `suite/ridges-a.toml`, 600 s | 0.4% |
| `suite/roster-2000.toml`, 150 s | 0.1% |

While a partition or a high loss is active, the links are computed a second time without it. With a
partition for all of the first run, the median of three rose from 6.4 to 6.8 CPU seconds. Without
`command_post` none of this runs.

## Links in the replay

All links of 400 radios are up to 80,000 lines, which would hide the terrain. A frame instead stores one
parent per radio: a shortest-path tree from the command post, and one for each island. The page derives the islands from it.

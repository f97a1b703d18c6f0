# Forty days and scheduled key changes

## The problem

An incident ended after 7 days, and a key change restarted every radio: from the first restart to the last, the mesh was two meshes.

## Widths and wraps

The core already accepted 40 days. The limit of 7 was the scenario loader's, and nothing had ever run past it.

| value | width | lasts | result |
|---|---|---|---|
| Slot time in a nonce, time reply | 48 bits of µs | 8.9 years | |
| Exchange frame's time | 24 bits of 250 ms | 48.5 days | Sets the limit |
| A notice's time bound, order times | 22 bits of s | 48.5 days | Sets the limit |
| A notice's time and version | 30 bits of s | 34 years | |
| Limit alert's time, key change's time | 24 bits of s | 194 days | |
| `MapEntry::age_ms` | 32 bits | 49.7 days | **Wrapped**, so a radio left on after the end would have shown an old entry as live. It now saturates at 47 days |
| `TimeCs` | 31 bits | 248 days | Floats hold only differences of it |
| Report indexes, periods, local clocks | 64 bits | | |
| Stored times, commit numbers | 32 bits | Over 68 years at one commit a second | |
| Cluster records, history, pages | 64 bits or doubles, and 32-bit offsets within a period | | The pages print an age in hours |
| First time in a message | Elias gamma around 2^11 s | | About 2 bytes more on day 39; invisible in the totals |
| Energy budget | Pro rata from the incident's start | One shift | **Void from day 2**: the allowed use grew for ever, so a new battery had no limit |
| The medium's battery | Drains from the start, also while off | 29 hours | The simulator got battery changes. A provisioned medium already had an inexhaustible battery |

The scenario's limit is 40 days, and the core's 47: a radio that starts after the end still needs a time for the ages of its stored positions.
`import` keeps 7 days, because its outlier rules use that span.

For the energy budget, a shift cannot start at a boot, or a crash loop would never be limited, and a fixed daily schedule does not fit night crews. The charge itself is the record:
a battery that holds more than the base load could have left since time 0 is a replacement, and its used share, divided by the pro rata rate, is its shift time. No earlier simulation meets that condition.
Subtracting the 1% lead from the used share would make restarts exact, but leaves a restarted radio unable to forward for minutes, so each restart gets the lead again.

## Key changes

| option | why not |
|---|---|
| Replace the key everywhere at the time, as a restart does | Converts the state while the radio runs, changes TAK identifiers, and needs the medium to switch in the same instant. The storage checksum is no secret, so it gains nothing |
| Send the new key over the air | The stolen radio hears it |
| Accept the old key for a grace period | A holder of it forges during that period. Slots have exact times, so none is needed |
| **Schedule only the key on air** | Chosen. The key is a function of the slot's time, and one cipher is re-keyed, without an allocation |

The hard case is a radio without a time, which every radio is for 30 s after a boot, and so the whole night shift after the change.

| option | result |
|---|---|
| Use the key of the stored time, or accept both | The thief gives it a forged flag or order under the old key, and it forwards that under the new one |
| Alternate between the keys | The same, and a forged echo would end its announcements |
| **Accept only the newest key** | Chosen. Radios with a time answer flags and time requests under later keys. Only its own flag falls back to the old key, in every second repetition without an echo |

Seeds 60000 to 60199 of the fault search, moved to day 39 and given a key change each by a temporary patch, fail only in seed 60139, which also fails without either.
An earlier search with a key change added to each scenario found the price in seed 50089: a radio that restarted without GNSS before the change heard no flags, although all its neighbors had the next key.
Such a radio now asks the mesh for the time, even without `uses_mesh_time`. It still needs one visited neighbor with GNSS.

A lone radio without the key fails `/health` because it hears nobody, but a whole crew without it hears itself. Refused frames cannot be the signal, because a second incident nearby must raise no alarm.
So radios with a schedule announce it under the old key, 20 bytes about once a minute in each neighborhood. That also warns *before* the change, when the warning is most useful.
The first version kept the warning for ever once the time had passed. One wrong bundle would then have left all its neighbors unhealthy until their restarts, so it now expires, and ends with the radio's own change.

## Measurements

docs/deployment.md has the runs of 14 and 40 days. In the first, a running radio sent 149.0 to 153.5 bytes a minute on each day: 150.3 on the day before the key change, and 150.7 on the day after.
The core allocates nothing after its construction, also across a key change, and its storage has fixed offsets. The simulator's own memory does grow: it holds all tracks and each radio's log.

The verdict of such a run is "the mesh does not hold", because it counts people who are off shift as lost. The script therefore judges the promises and the connected pairs.

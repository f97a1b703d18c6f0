# The condition suite as built-in scenarios

## Problem

The headline and the 18 conditions were measured on recorded tracks and a real elevation grid, which the repository
cannot contain. `update_page.py` failed in a fresh checkout. The built-in generator had no chain of lookouts and no
mountains, and nobody had checked it beyond the flat reference.

## Where the limits live

A table in the results script would have repeated the scorer's accuracy limits, and `ridgeline simulate` would have
printed `MISS` against other limits than the page. So each scenario has a `[contract]` table, the scorer holds the three
columns, and the script reads the verdicts from the report. The script finds a fault's control run as the scenario that is
equal without `[[fault]]` and `[contract]`, so no file names another.

## Movement

On flat ground the oracle already agreed: 79.7 B against 80.1 B on recorded movement. That was misleading. The oracle hardly
notices driving, while the protocol of commit fe364f0 spent 131 B on the generated evacuation and 171 B on the recorded one.
Generated drives were too short, because a destination can be next to the start. Means over five or six seeds, with everyone evacuating:

| movement | km driven per radio in the hour | in the 15 minutes after the departure | aboard share |
|---|---|---|---|
| recorded | 3.74 | 2.62 | 14.2% |
| `min_drive_m = 0` | 2.89 | 1.86 | 14.1% |
| 1,000 | 4.11 | 2.85 | 18.1% |
| 1,500 | 4.57 | 3.29 | 19.4% |

I interpolated 700 m for the suite and `lumen-ridge.toml`. The default stays 0, so that the fault scenarios keep their movement.

## Terrain

The target was the RMS elevation difference over 75, 300 and 1,200 m. The three real sites have 14 to 17, 50 to 59 and 120 to 139 m.

| version | roughness (m) | connected pairs | oracle B |
|---|---|---|---|
| real sites | see above | 18 to 54% in the first 400 s | 125 to 175 |
| three octaves of ridged gradient noise on a smooth base (prototype figures) | 15, 53, 116 | 13 to 25% in the hour, on three landscapes | 107 to 159 |
| exponential heights and a stronger base, `relief_m = 350` | 20, 70, 157 | 10 to 61% in 400 s, median about 19% | 102 to 186 |
| the same with `relief_m = 280`: chosen | within 15% of 16, 55, 127 | 14 to 51% in 400 s | 125 to 182 |

Equal roughness did not give equal connectivity. Real elevations are skewed (0.6), with flat lowlands, and the exponential adds
that. It also made the ground 25% rougher, which only the roughness test noticed. I did not separate its effect on connectivity
from the choice of landscapes, which matters far more: a random landscape tends to be less connected than the real sites.

The byte limits were set on the real sites, so I picked landscapes by the oracle's bytes and the connected share, never by the
protocol's figures. Scenario seed 1; the real bytes are means of seeds 1 to 3:

| condition | landscape seed | oracle B, synthetic / real | connected in 400 s, synthetic / real |
|---|---|---|---|
| `ridges-a` | 13 | 153 / 159 | 34% / 27% |
| `ridges-b` | 24 | 125 / 130 | 21% / 18% |
| `ridges-c` | 9 | 149 / 162 | 50% / 50% |

A committed grid would have cost about 1 MB for each landscape, and users could not vary it. `stb_perlin` would have added
a build dependency for 20 lines of code.

## Result

Both workloads under the protocol and physics of commit fe364f0, seed 1, built-in / recorded:

| condition | B | foot radius p50 (m) | foot radius p95 (m) | aboard radius p95 (m) |
|---|---|---|---|---|
| `reference` | 128 / 131 | 59 / 60 | 98 / 100 | 574 / 575 |
| `evacuation` | 162 / 171 | 60 / 65 | 104 / 208 | 1,291 / 1,455 |
| `ridges-a` | 470 / 525 | 1,022 / 1,022 | 1,902 / 1,763 | 4,273 / 4,201 |
| `lookout-chain` | 145 / 141 | 95 / 84 | ∞ / ∞ | |
| before `min_drive_m`: `range-2000` | 289 / 310 | 75 / 83 | 453 / 540 | 1,267 / 1,279 |
| `range-1500` | 464 / 486 | 470 / 727 | 1,553 / 1,623 | 4,306 / 4,306 |
| `burst-loss` | 412 / 362 | 80 / 80 | 484 / 505 | 1,354 / 3,256 |
| `blackout` | 220 / 228 | 70 / 71 | 129 / 135 | 755 / 790 |
| `roster-100` | 290 / 345 | 55 / 59 | 100 / 102 | 526 / 576 |

The match of a landscape holds only loosely for other movement: on seed 101 the oracle needs 165, 167 and 157 B on the three,
so `ridges-b` is then much harder than its real site. I did not reselect it, because seed 101 is held out.

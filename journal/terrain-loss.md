# Terrain loss and range

## Problem

The model was P.452's Bullington loss, less the Bullington loss of level ground, and at least 0. Two
summits 5 km apart in a clear line of sight had no link, and `range_m` ignored the radio's power.

The cause of the excess was the subtracted term. With 1.5 m antennas at 2.5 km and 915 MHz, level
ground costs 10.4 dB by Bullington and 27.5 dB by the complete method, whose spherical-Earth term
dominates there. Behind a ridge that term vanishes, so the old model charged the ridge on top of 17 dB
of ground loss that the path does not have.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| Free space plus delta-Bullington, without the log-distance law | A flat grid would give the default radio 7.9 dB of margin at 2.5 km, so adding a grid would change the range, and `range_m` would mean nothing |
| Subtract level ground at `antenna_height_m` | A mast would gain nothing, and the two summits (10 m masts) would still have no link |
| Subtract level ground at 1.5 m, unbounded | Beyond the horizon that term grows faster than the log-distance law's excess over free space, so a 30 km line of sight would beat free space |
| **Subtract level ground at 1.5 m; the gain stops at free space** | Chosen |

The derived range uses the scenario's `path_loss_exponent`, so a radio whose highest level is 0 dBm has
exactly the links of a default radio that sends at 0 dBm. `write_scenario` omits a range that equals the
derived one: otherwise every generated scenario would pin 2,500 m and bring the fault back.

## Validation

- Three validation examples of ITU-R Study Group 3 (flat 5 km, flat 100 km, Cebreros) agree to 0.005 dB,
  and Cebreros' smooth-surface heights to 1 mm. None of them has an obstructing ridge.
- For obstructed paths, a literal transcription of the equations in NumPy agrees to 0.011 dB on 20,000
  profiles of the Jacksboro grid, at 150 to 2,400 MHz. It has the same author as the code, so it checks the
  algebra and the single precision, not the reading of the recommendation.
- `pessimistic` equals fe364f0 in every bit on 200,000 random Jacksboro links of up to 4.2 km. On those,
  the new loss is lower by a median of 16.8 dB (0 to 25.5 dB from the 5th to the 95th percentile).

## Effect

One hour, seed 1, with the protocol of fe364f0. The change is in the physics, not a gain of the protocol.

| Case | B/radio/min, pessimistic | delta-Bullington | Live share, pessimistic | delta-Bullington |
|---|---|---|---|---|
| `ridges-a` | 525 | 374 | 0.9906 | 0.9914 |
| `ridges-b` | 410 | 435 | 0.9960 | 0.9906 |
| `ridges-c` | 572 | 174 | 0.9475 | 1.0000 |

## Cost

I expected the spherical term's logarithms to double the run time, and tabulated the level-ground term
by distance. Moving the radios of `ridges-a` takes 3.0, 3.1 and 3.2 ms of CPU per simulated second
against 1.8, 2.4 and 2.4 ms (`medium_benchmark`, alternating, loaded machine). That is about 3 s of a 60 s
run, and one whole run of each took 60.0 and 61.4 s, so the rest was left unoptimized.

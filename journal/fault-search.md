# Seeded fault search

## Problem

Fixed scenarios test the faults that their author thought of. The radius rests on limits that
recorded movement never reaches, and the ordering promise fails only in rare overlaps of restarts.

## Choices

- **Small rosters.** A run costs the square of the roster size, so half of the seeds have at most 12
  radios and 2% have over 200. The large ones stay: the first congestion collapses found (below) had
  285 to 390 radios.
- **Movement from the validator.** Each segment asks the track validator for the highest allowed
  speed, so the tracks sit on the limits without a second statement of the rules.
- **Recovery per pair.** A threshold on the live share fails at random with two radios, and hides one
  stuck pair among 400. The search instead fails on any scored entry that has not been live for
  120 s, in the last minute.
- **Minimizing is off by default.** It costs one run per fault, up to about 30 for a crash loop. On
  13 small failing seeds it left 2 to 4 faults in 12, which made the causes below obvious.

## What the first runs found

The first version of the protocol (`56f4cce`) failed 67 of seeds 1 to 1,000: `rebuild` 52,
`recovery` 30, `vanished` 20, `ordering` 12, `emergency` 4. No seed broke `radius`, `authenticity`,
`staleness` or a budget. There were three groups:

| group | example seeds | observation |
|---|---|---|
| Congestion collapse | 12, 139, 401, 908 | The live share fell to between 0.3 and 0.6 and stayed there, with channel use above 1. |
| Slow cold start | 140, 602, 799 | Meshes of 5 to 9 radios missed the 120 s limit. |
| Old storage | 420, 459, 671 | A last known position was shown on a timer, before a neighbor's newer one had arrived. |

## Checks that were wrong

Two checks demanded the impossible, and were corrected with a test on each side of the new boundary.

- The emergency check failed 17 of 200 seeds. In the minimized ones the subject had lost its storage,
  mostly together with every other radio. A flag is now expected after the subject's storage loss
  only once the subject or a connected map shows it again.
- `ordering` blamed an observer for a position that its neighbor had received 3 s earlier (seed 185),
  and that was not the position which the observer had lost. A neighbor whose entry turned live
  within 30 s now counts with the position that it held before.

## The wide distribution

Ten of the 15 failures among seeds 130001 to 140000 had over 200 radios, although 2% of the seeds do. No seed had more than 400
radios, terrain, a low battery or slow storage.

- **An option, not the default.** Tests and documents name seeds, and a wide seed has 160 million entries on average, against 2.7 million.
- **A longer recovery phase above 400 radios.** With 180 s, the 300 s limit of a mass restart would often not be checked, and
  `recovery` would demand more than the `rebuild` promise.
- **One charge and one sync time for all radios.** A scenario has no key for either per person, so mixed rosters are not drawn.

Seeds 1 to 100 fail 15 times, against 15 in 10,000: 11 of the 17 above 400 radios, and 3 of the 4 others over terrain. No seed
broke `radius`, `authenticity`, `staleness` or a budget.

# Opportunistic forwarding, and a tree with backups

## Problem

The [slotted flood](slotted-flood.md) spends about 140 B on the reference in steady state: 22 relays, each with 143 B per cycle for 61 B of steps.
The limit of 110 B allows 29 frames with a whole block per cycle. I tried two designs with fewer, fuller frames. **Both lost.**

They ran as real nodes under carrier sense, without emergency notices or last known positions. Figures are seed 11 of the recorded suite from the
fourth minute to at most the ninth, and I tuned on them. Cells are bytes, live share and foot radius p50.

| design | commit | `reference` | `range-1500` | `burst-loss` | `ridges-a` | `ridges-c` |
|---|---|---|---|---|---|---|
| Opportunistic forwarding | `74b3d65` and just before | 168, 1.000, 60 | 224, 1.000, 60 | 211, 1.000, 60 | 243, 1.000, 60 | 551, 0.964, 75 |
| Granted tree with backups, best settings | `acc7e6c` | 163, 1.000, 65 | 450, 0.973, 89 | 268, 0.999, 70 | 182, 0.999, 65 | 454, 0.772, 124 |
| Slotted flood with shared idle slots | `e8dd516` | 139, 1.000, 60 | 228, 1.000, 74 | 178, 1.000, 65 | 186, 1.000, 65 | 352, 0.997, 80 |

## Opportunistic forwarding

There is no election. Each radio clusters its neighbors into *sites* by the map, and tracks which adjacent sites may lack each report. A frame states
its sender's coverage. The radio that adds most coverage has the shortest backoff. One wave gathers along the map's longest axis, and one returns.

Its first run was fully live without a violation in the three flat cases. Over 2,400 s it held `range-1500` at 65 / 107 m, the best of any design so far.

- **I estimated 119 B.** Without any link loss it still needs 130 B: the waves split, and a cycle has about 37 frames instead of 22.
- **The least informed radio wins.** Whoever missed a frame believes that most is uncovered, and so sends first. Treating an
  undecoded carrier as a copy helps, but lets waves die. The effect grows with the density: 1,000 radios cost 159 B.
- A far site heard through lucky shadowing looks uncovered to everyone. Only strong links or repeated evidence may oblige a radio.
- An axis says nothing about a path of 15 hops over ridges. There each merge starts another wave of whole blocks.
- Sending only the lacking steps instead of whole blocks cost 13% more on the reference and 23% more at 1,500 m.
- `lookout-chain` stayed split (0.962 live), and `payload-64` congested (0.899).

## Granted tree with backups

Each spread frame grants the subtrees consecutive turns. Near neighbors send in a relay's place, and an orphan roots itself in the next cycle.
I debugged it for three iterations and tried four settings, so it is hardly tuned.

- Changing the parent in each cycle made loops, and 45 relays. With hysteresis there were 17.
- One lost gather frame makes half a block late everywhere, and backups rarely hear all children of their relay.
- At 1,500 m, 4 to 12 relays per cycle missed the spread. Their merge waves then collided with the next ones.

## What was kept

Requests that name one peer, at low power where possible, and the use of idle time by carrier sense. Both are now in the slotted flood.

Every robust design here costs 130 to 145 B per forwarding position and cycle. Reaching 120 B therefore needs at most 15 positions on the reference *and* a hop
that almost never fails. Only the default protocol's teams have both, and they need a shared plan.

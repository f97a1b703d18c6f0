# Requests and replies

## Problem

With relays and sweeps alone, about 2.7% of 8,600 fault search seeds failed, and so did the fixed
scenarios with 90% loss and with overlapping faults. Nearly all failures were late maps: `rebuild`, or a
last known position that was missing or too old after a restart. The traces showed one cause. Whenever
the relays disagreed on the plan, the only other path was a request to one named neighbor in one of 18
random slots. It had no carrier sense, reached one hop, and starved under load.

For one commit the failing tests were on a skip list. That hid a broken promise, and was reverted.

## Options for the channel access

The suite is 32 cold starts of 400 radios on six geometries. The figures are the means of each run's
p50 and p99 time to a full view.

| option | p50 / p99 (s) | runs with a violation |
|---|---|---|
| One named neighbor, random slots | 52 / 71 | 4 |
| Any holder replies, with carrier sense, in the long slots and in free open slots | 70 / 109 | 25 |
| The same in the long slots only, of 255 bytes | 43 / 70 | 5 |
| Slots of 128 bytes | 35 / 53 | 0 |
| Slots of 80 bytes | 34 / 47 | 0 |
| **Slots of 48 bytes, which a frame may extend** | **30 / 38** | **0** |
| Relays that always flood | 78 / 140 | |

I expected the idle open slots to be the main gain. Listeners do not know the plan, so they collided
with the sweeps. Canceling a queued reply on any sensed carrier was also worse.

## Options under overlapping faults

`scenarios/faults/overlapping.toml`, 8 seeds per row, as the mean count per run. Each row adds to the
one above.

| change | `ordering` | `rebuild` | vanished | restart p50 (s) |
|---|---|---|---|---|
| The table's last design | 3 | 40 | 1,399 | about 90 |
| Lossy relays hand over to a deputy | 4 | 54 | 1,279 | |
| Show a track as soon as another radio has updated it | 47 | 32 | 13 | 78 |
| The first 30% of the slots for low power only | 5 | 2 | 3 | 70 |
| Separate reply queues for low and full power | 7 | 48 | 3 | 59 |
| Old storage does not answer; silent subjects in every fourth cycle only | 1 | 8 | 1 | 53 |

`rebuild` counts vary by a factor of ten between sets of seeds. The reserved slots mattered most: a crew
can refill a map in one cycle at 0 dBm, but sensed every distant frame at 30 dBm and never sent.

One-at-a-time runs then drowned in noise, so I drew 44 two-level factors at random for each of 5,743
runs and fitted a linear model. The effects are on log10(1 + count), with a standard error of 0.04 for
last known positions and 0.06 for `rebuild`.

| factor alone | last known positions | `rebuild` | cost |
|---|---|---|---|
| Contention share 0.2 to 0.28 | -0.37 | -0.07 | 1.5 B/radio/min; 0.25 was chosen |
| Priority of a catching-up radio's request 0.4 to 1 | -0.29 | none | none |
| A flooding relay takes 1 in 12 open slots instead of 1 in 24 | -0.22 | -0.36 | none |
| ... and more if it hears few relays | -0.13 | -0.40 | none |
| Lossy relays hand over | -0.05 | -0.22 | none |
| Frames at full power of 220 instead of 130 bytes | -0.18 | none | none |
| Requests after 40 instead of 30 s | none | none | saves 2.6 B/radio/min in 30 minutes |

Without a measurable gain, and removed: a reply queue for restarted radios, one coarse time for all
queries, keeping lossy radios at low power, delaying lossy volunteers, flooding on a lasting hash
mismatch (worse), and earlier requests for subjects that arrive by reply (worse). Never flooding
multiplied `rebuild` violations by 2,000.

## Bugs that the search found on the way

- Two radios in a shard of two always had adjacent uplink slots, so neither heard the other.
- A radio with old storage answered queries with its old tracks, which other radios took as current.
- A step without a base counted as an update of the stored track.
- The simulator never delivered an emergency input that changed while the radio was crashed, and did not
  repeat one that a crash interrupted before its sync.
- A relay sent all anchors again in every open slot while a neighbor was catching up.

## What remains

The failures that I examined then had one of these causes. [Gossip mode](gossip.md) addresses the first,
and [listen-before-talk](real-time-medium.md) the third.

- **Flooding jams itself** in long chains where interference reaches far beyond reception (path loss
  exponent 2.5, capture at 14 dB), or where everyone drives. Lost frames look like gaps, so more radios
  volunteer: seed 2079 reaches 120 relays among 180 radios. Caps on the relay count gained nothing.
- **Silence is the only evidence** that no neighbor holds a newer last known position. If all replies
  are lost for 90 s, the radio shows an older one.
- **A transmit lead of 5 ms** leaves 9 long slots per cycle instead of 39, and recovery is slower. Raising
  the priorities per slot by 2, 4.5 and 10 times gave `rebuild` violations in 2, 3 and 3 of 8 overlapping
  runs, against 3 without. Turns that need no round trip to the medium are untried.

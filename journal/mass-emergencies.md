# Many emergency flags at once

## Problem

Seeds 131679 and 135527 of the fault search failed the `emergency` check at 1747911. In both, the flags still existed, and were
more than 120 s late. The causes differ.

## A sole holder (seed 131679)

83 of 84 radios raise their flags, and 83 restart with empty storage. A listener sent one orphaned notice per frame, with a
probability of 0.3 per cycle: 1,400 s for all of them. It now also contends for a long slot, and fills that frame.

The harder case below has 400 radios on the default perimeter. All but radio 0 raise a flag at 80 s, and restart with empty
storage at 180 s. The counts are scored entries that lack a flag after 120 s.

| variant | seeds | late flags |
|---|---|---|
| Before | 1 to 4 | 34,047; 26,430; 126,564; 128,926 |
| Orphans share a long frame | 1 to 6 | 4,014; 0; 91; 133; 9; 0 |
| The same, and a newly learned orphan waits two cycles instead of six | 1 to 6 | 0; 0; 2; 1; 0; 0 |
| Before | 101 to 106, not tuned on | 25,277; 118,141; 122,497; 148,407; 72,834; 109,439 |
| **Both changes, the second outside gossip mode only** | 101 to 106 | 0; 594; 7,399; 0; 138; 0 |

So 399 flags can still be late. With kept storage no flag is late either way, and the change costs 533 against 476 B/radio/min,
because the relays repeat only 12 notices per frame and the rest look orphaned.

## A saturated channel (seed 135527)

126 of 251 radios boot and raise their flags in gossip mode, at 720 B/radio/min. A trace of every radio's notices showed that the
first wave reaches all but five to nine radios, one of them with only two to six neighbors. Nobody repeats a notice once their own copy
of the track states it, so those radios wait for the track. The seed violates `rebuild` for the same reason.

Each row is this scenario with 8 or 12 channel seeds.

| variant | runs with a late flag | live share |
|---|---|---|
| Before | 6 of 8 | 0.989 |
| Repeat every raised flag once in four cycles | 8 of 8 | 0.988 |
| Repeat raised flags in every gossip cycle | 12 of 12 | 0.987 |
| A: answer a need for a track with its raised flag | 10 of 12 | 0.988 |
| B: no limit on queued raised flags in a congested frame | 3 of 8 | 0.978 |
| A and B | 4 of 12 | 0.975 |
| B, and no suppression by overheard notices | 0 of 8 | 0.913 |
| C: A, and neither limit nor suppression at sparse radios | 1 of 12 | 0.969 |

The first guess, that repetition would do, was wrong. Every variant that helps takes the capacity from positions.

C was built, and is the commit "Try sending flags ahead of tracks to sparse radios". It is reverted: the seed itself still had
two late flags, with 3,709 `rebuild` violations instead of 998. With A and the two-cycle wait each in both modes,
`overlapping.toml` had two vanished entries.

## Result

Only seeds with an `emergency` fault can change. Of those among seeds 130001 to 140000, the 1,607 with the largest rosters
(about 35 radios or more) were run again. Nine failed before, and ten do now.

| seed | before | now |
|---|---|---|
| 131679 | `emergency` | Passes |
| 135527 | `emergency` and three other checks | Only the other three. That is chance: its cause remains |
| 139609 | `rebuild`, `vanished` | Passes |
| 135827 | Passes | `emergency`, with 165 flags at 800 B/radio/min |
| 136453, 138517 | Pass | `rebuild` |

Such seeds are marginal. With `rssi_noise_db` from 1.50 to 1.59, seed 135827 fails 3 of 10 runs before and 4 now, and seed 136453
fails 7 before and 6 now. 138517 was not examined.

## The limits of ordering

None of the [remaining limits](emergency-order.md#what-cannot-be-fixed-this-way) was removed. Where a cleared emergency returns, the radio
sees the same storage and notice as in a history whose raise is newer, so the opposite choice loses an emergency. A raise that has
left the subject's storage and has met no radio with time could outrank an older clear only if raises carried their lineage and
provisional state on air. That is a change of the wire format, whose cheaper form already [cost 58% more control bytes](emergency-flags.md#order).

# Dozens of raises and hundreds of clears took over 120 s

**Found by** a model, as tester, on real processes, and by the fault search (seeds 32000025 and 32000362). Both were regressions against 013f003,
where [near repairs had full power](near-repairs-at-full-power.md) and hid these causes.

**Symptom.** 40 raises among 60 radios in six crews, half of them without GNSS time, took up to 192 s. Over 350 clears left up to 175 entries late.

| cause | fix |
|---|---|
| An answer waited for the timer of the radio's next comparison, 4 to 20 s | It gets the earlier timer of a notice |
| Each matching summary counted as a comparison and restarted that timer, so a crew stopped asking | Only a comparison counts, while flags differ |
| Each comparison postponed the answers, for ever between two neighborhoods that cannot hear each other | It postpones no radio that has an answer |
| Radios with slots waited 300 airtimes for their relays, which cannot serve a neighbor without slots | A frame states that its sender has none. Among many notices, that counts only after 65 s |
| Each hop took two rounds | Notices at full power come with a comparison |
| Near radios with slots answered each other's comparisons six times, and so disturbed the distant repairs | They compare at most once in 20 s in answer to low power |
| Requests that others had answered stayed queued, ahead of the missing raises | A near request to a radio with slots expires after 10 to 20 s |

| slowest raise, in seconds, at a transmit lead of 5 ms | 013f003 | before | now, 20 seeds |
|---|---|---|---|
| 40 raises among 60 radios | 38 to 103 | 97 to 181 | 37 to 69 |
| The same with `slotted` | 38 to 73 | 92 to 170 | 39 to 71 |
| 80 raises among 120 radios (6 seeds before) | 54 to 75 | 148 and more | 53 to 94 |
| The same with `slotted` | 50 to 124 | 138 and more | 58 to 87 |

**Cost, and what is open.** In seed 20000318, 382 radios raise their flags during a mass restart. On three channel seeds, 33 to 119 entries are late and `rebuild`
has 27 to 3,018 violations. With bitmaps those were 0 to 109 and 2 to 102, and on 013f003 235 to 872 and 0 to 52 (six seeds). 400 clears of raises from before the first fix leave
about 10,000 entries late, against 20,000 before and 32,000 on 013f003. `HundredsOfClearsReachAllMapsWithin120Seconds` passes, but similar runs left up to 13 entries late.

**Failed attempts,** on one to three seeds of the cases with 400 radios. No low power for radios with slots left 500 to 15,000 raises late after a storage loss with `slotted`.
Filling frames with unrequested notices removed most late clears, but starved the crew between two others (3,000 late entries among 120 radios).
Short gaps for any neighbor without slots applied after every boot, and caused 8,600 `rebuild` violations in seed 20000318.
A third of the spacing at full power, twice that at low power, and a lower priority for old notices changed nothing or made it worse.

**Tests.** `FortyRaisesCrossCrewsWithoutGnssWithin120Seconds`, which was an expected failure; `RadioWithSlotsStopsAnsweringANearRequestAfter20Seconds`;
`OnlyAnOutageThatOutlastsABootAsksForShortGaps`.

**Fault search.** Seed 30009912 now passes. In seed 30007048, 333 radios raise, clear and raise again within a minute. 344 entries lose the flag after the second
raise, against 20 with bitmaps. In the traced entry, the clear arrives after 41 s, which is 7 s after the second raise, and that raise 12 s later. The observer shows the requests
in their order, and cannot know of one that has not arrived (`LateClearHidesNoLaterRaise`). `ClearsOf400ProvisionalRaisesReachAllMapsWithin120Seconds` is the expected failure for the
late clears: 8,637 to 18,569 entries on three seeds.

# Dozens of raises and hundreds of clears took over 120 s

**Found by** a model, as tester, on real processes, and by the fault search (seeds 32000025 and 32000362). Both were regressions against 013f003,
where [near repairs had full power](bug-near-repairs-at-full-power.md) and hid these causes.

**Symptom.** 40 raises among 60 radios in six crews, half of them without GNSS time, took up to 192 s. Over 350 clears left up to 175 entries late.

| cause | fix |
|---|---|
| An answer waited for the timer of the radio's next comparison, 4 to 20 s | It gets the earlier timer of a notice |
| Each matching summary counted as a comparison and restarted that timer, so a crew stopped asking | Only a comparison counts, while flags differ |
| Each comparison postponed the answers, for ever between two neighborhoods that cannot hear each other | It postpones no radio that has an answer |
| Radios with slots waited 300 airtimes for their relays, which cannot serve a neighbor without slots | A frame states whether its sender has slots |
| Each hop took two rounds | Notices at full power come with a comparison |
| Near radios with slots answered each other's comparisons six times, and so disturbed the distant repairs | They compare at most once in 20 s in answer to low power |

**Failed attempts,** on one to three seeds of the cases with 400 radios. No low power for radios with slots left 500 to 15,000 raises late after a storage loss with `slotted`.
Filling frames with unrequested notices removed most late clears, but starved the crew between two others (3,000 late entries among 120 radios).
A third of the spacing at full power, twice that at low power, and a lower priority for old notices changed nothing or made it worse.

**Tests.** `FortyRaisesCrossCrewsWithoutGnssWithin120Seconds`, which was an expected failure.

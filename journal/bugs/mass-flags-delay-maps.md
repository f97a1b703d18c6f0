# Hundreds of flags delayed maps and each other

**Found by** models, in measurements of [table frames](notices-stop-spreading.md), and by the fault search (seed 20000318).

**Symptom.** With 317 of 400 radios raising their flags before the first fix, `slotted` had up to 1.4 million `rebuild` violations. After 399 radios
with flags lost their storage, thousands of flags were late.

**Causes and fixes.**

| cause | fix |
|---|---|
| [Near repairs had full power](near-repairs-at-full-power.md) | They have the low power |
| Each flag took a notice of 4 to 10 bytes on each hop | A table frame states first raises in a bitmap: 50 bytes for 400 radios |
| At the first fix, every listener handed each notice to the relays, which also flooded each final version | Among many notices, bitmaps deliver first raises, and only table frames repair their versions |
| Three attempts were too few at 62% loss, once near repairs no longer reached far radios (seed 185) | Six attempts: 0 of 300 channel seeds fail, against 4 of 100 |

| case: 400 radios, seeds 1 to 6, a transmit lead of 5 ms | 013f003 | now |
|---|---|---|
| `slotted`, 317 flags at 5 s, 135 s: `rebuild` violations | 222,000 to 317,000 (seeds 4 to 6) | 374 to 2,068 |
| Default, 399 flags and a storage loss: late flags | 0 to 8,133 | 0 |

The second column lacks other changes to the mesh too. 81be83c had 10 to 147 violations in the first case, so part of that regression remains.

**Failed attempts.** Letting any overheard bitmap suppress the own one left 2,001 flags late. Low power alone left 7,000 to 600,000 violations. Not relaying the versions of any notice made 10 of 308 clears late (seed 12).

**Regressions.** The bitmaps [lost raises](bitmap-raise-lost-to-older-clear.md), and were removed. Real low power made mass clears and dozens of
raises without GNSS time [late](flag-repair-was-slow.md). For the clears, near repairs at full power exceeded the energy share and brought back 5,000
to 8,600 `rebuild` violations. Three attempts left 8 to 200 entries late, no bitmaps 3 to 78, and a third of the spacing at full power 1 to 80.

**Test.** `SoleHolderPassesOnAllFirstRaisesWithin60Seconds`.

# A raise from a bitmap lost to an older clear

**Found by** a model, as tester, on real processes. It was a regression of [the bitmaps](mass-flags-delay-maps.md).

**Symptom.** Among over 100 flags, an observer dropped a flag that it showed. The subject had lost its storage, raised the flag and died; the holder
of the full notice had left; and another radio still held a clear from before the loss.

**Cause.** A bit stated only the least version, which every clear replaces. Letting the bit win instead would undo clears with all storage intact.

**Fix.** Table frames have no bitmap, and relays flood every version again. A denser code replaces it: the notices of a frame share adaptive
models, times are differences, and a first lineage has only its random bits. That takes about 1 byte a notice, or 5 with a lineage, and also serves clears and repeated raises.
A radio without slots sends its backlog at low power without the usual gaps, and repairs at full power leave it some energy.

**Tests.** `EachOf300RaisesArrivesWithItsLineage` and `SoleHolderPassesOn600RepeatedRaisesWithin120Seconds`, which were expected failures.

**Cost.** A sole holder passes on 2,000 raises with lineages within 120 s instead of 60 s; their random bits alone take 8,000 bytes. Hundreds of flags
during a start delay more positions: see [the measurements](flag-repair-was-slow.md).

**Open.** A track's bit for a first raise has the same fault, as on 013f003 (`RaiseKnownOnlyFromATrackReplacesAnOlderClear`). Without that bit, 317 raises
among 400 radios before the first fix left 15,872 entries late, and 5,254 with `slotted`, against none.

# An echoed clear was undone by the raise that it had cleared

**Found by** a model, as tester, on real processes. It was a regression of [an earlier fix](stale-raise-absorbed-later-raise.md).

**Symptom.** Without GNSS time, a subject lost its storage, raised its flag, heard its older raise, cleared the flag and restarted. A radio that had
left with the newer raise brought the flag back to all maps.

**Cause.** Two concurrent raises became one with a constant lineage. The subject adopted it, so its clear no longer followed its own raise. The constant also
let the clear of one merge end any later merge, and a raise was absorbed without a merge by an ancestor with a higher clock value.

**Fix.** The merge is one bit in the root of the newer raise, and the subject keeps its lineage. Every raise that absorbs a concurrent one gets the bit.

**Failed attempt.** Giving a descendant the clock value of its ancestor made subject and observers replace each other's notices without end after a restore.

**Tests.** `ClearOfAMergedRaiseEndsTheRaiseOfItsOwnBoot` and `LineageTest`, which failed before. `ConcurrentRequestsOfOneSubjectEndInOneLastingVersion` passed 2,000 seeds.

**Cost.** A root has 15 random bits instead of 16. Half of the roots that 013f003 stored read as merged, and absorb a raise as they did in that version.

The fix caused [a regression](clear-undone-by-known-raise.md) in the mirror case, where other radios merge the raises under the lost one's lineage.

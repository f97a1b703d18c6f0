# A key change revived a cleared emergency

**Found by** a model, as tester, on real processes.

**Symptom.** A radio stored a raise while it had no GNSS time, and was off during the clear. After a key change, the flag was back on all maps.

**Cause.** The conversion takes a time that the radio's own clock has not reached for forged, and made that raise concurrent with every clear.
Without GNSS time, the stored clock stops while genuine notices arrive.

**Fix.** The raise still loses its clock value, so it outranks no request. Its time remains as its bound, if it is within the incident, so a later clear ends it.
The lineage is derived from that bound too. Otherwise two such raises would be one, and the lower bound could let a clear between them end both.

**Tests.** `KeyChangeTest.RaiseThatWasStoredWithoutGnssUndoesNoClear` was an expected failure. `RaiseThatWasStoredWithoutGnssReplacesAnEarlierClear` checks the other order.

**Cost.** A forged raise with a future time within the incident is ended only by a clear that has met it, until that time.

**A clear on a full disk** was undone too, because the conversion lets the stored own raise outrank every clear. A failed sync after a clear now creates the
empty file `unsynced-clear`, which needs no data block, and the clear's sync or the next raise removes it. With that file, the raise yields to a later clear as after any restart.
`KeyChangeTest.ClearThatOnlyNeighborsStoredLasts` was an expected failure. The outdated marker was rejected for this: it exists without a clear too, so a forged one would then end an emergency.

**Open.** The stored state is the same as after a forgery with the previous key, so the raise wins:

| expected failure | the forgery |
|---|---|
| `ClearThatOnlyARadioWithoutGnssStoredLasts` | A clear with a future time, which would outrank raises under the new key |
| `ClearOnAReadOnlyDiskLasts`; also a hanging disk or a restored backup | A clear with a plausible time, which its subject has not heard |

A raise that was stored without GNSS time also survives a clear that has no later time: one in the same second, or without a verified clock.

A model, as tester, found that `unsynced-clear` outlasted the clear's sync, so that a later raise from a neighbor lost its protection, and that a boot with a read error never created it
(`ClearMarkerEndsWithTheSyncOfTheClear`, `ClearAfterAReadErrorCreatesTheClearMarker`). Another found that it stayed if a later boot stored the clear from a neighbor.
Two successful syncs without an own raise now remove it (`test_clear_marker_ends_once_a_later_boot_stores_the_clear_from_a_neighbor`). A raise before the second of them, on a hanging disk, still finds the file.

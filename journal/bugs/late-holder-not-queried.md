# A holder that arrived after the catch-up was not queried

**Found by** models as testers, with both protocols.

**Symptom.** A radio with lost storage met the holder of a missing person's newest position for over 60 s, and later showed an older one from a third radio.

| cause | fix | test in `StorageLossOrderingTest` |
|---|---|---|
| The queries for a new neighbor, and the delay of a first track, expired by time, also while a GNSS outage prevented sending | They end after six queries | `HolderThatArrivesDuringAGnssOutageIsQueried` |
| Below 1% of charge, only the queries of the catch-up were allowed | So are later ones | In `FinalPositionTest`: `ReachesARestartedObserverWithANearlyEmptyBattery` |
| `slotted` never asked a witness again after 8 lost queries, and four departed witnesses excluded all others | A return resets the count, and departed witnesses make room after the release | `HolderThatLeavesAndReturnsIsQueried` |

**Cost.** On a busy channel, a first track that arrives after the catch-up is shown after up to 90 s instead of 30 s. A radio that hears neighbors but cannot transmit shows it after 600 s.
Later queries at first restarted that timeout (`OffersThatAreNeverDeliveredWithholdALateTrackOnlyUntilTheTimeout`).

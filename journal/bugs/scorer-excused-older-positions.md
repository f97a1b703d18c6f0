# The scorer excused older last known positions that the contract forbids

- **Found by:** A model that compared the scorer with the contract (K36).
- **Symptom:** An older last known position counted as a mere regression if the neighbor's entry had been live for under 30 s, or if the neighbor had lost its storage since.
- **Cause:** The 30 s were added after a failing seed, and only what a neighbor still held was compared.
- **Fix:** Both count as `ordering`. An entry that turns live in the very second of the check still does not count, because two views of
  one second have no order. Without that exception, seed 10000453 fails with both protocols: reports from 630 s reach the neighbors at 631 s, as the observers end their catch-up.
- **Test:** `PromiseTest.NeighborThatTurnedLiveASecondEarlierHoldsTheNewerPosition` and `NeighborThatLosesItsStorageDuringTheCatchUpHeldTheNewerPosition`.
- **Cost:** None seen. The 30 s had excused no other entry in 1,400 fault search seeds with the default protocol and 1,000 with `slotted`.

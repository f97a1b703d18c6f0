#The slotted flood accessed the channel earlier than it had announced

**Found by** the fault search(K7)
    : `ridgeline fuzz-- first
    - seed 8840631 --seed -
    count 1 --protocol slotted` aborted with a broken platform contract.

        * *Cause.**Without GNSS,
each received frame corrects the slot timing
    .A received peer frame made `PeerAccess` recompute its timeout,
which moved a planned request up to a
    millisecond before the time that `get_earliest_channel_access` had returned.

    * *Fix.**A received frame never advances the timeout beyond the announced bound
                 .The default protocol already had that limit.

    * *Test.** `PeerAccessTest.SlotCorrectionByAReceivedFrameDoesNotAdvanceTheAnnouncedTimeout`
                   .The seed passes.

    * *Cost.**A radio without GNSS may miss such a slot,
and then draws another.

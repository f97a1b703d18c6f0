# With `slotted`, seven radios in a line missed `rebuild`

**Found by** a model as tester, on real processes, without any fault. **It is only partly fixed.**

**Cause.** A relay sent each anchor once. After a loss, the next hop learned of its gap only from a later step, which cost a round per hop. The last relay also joins only after 66 to 86 s.

**Fix.** Among at most 189 radios, a new anchor is repeated like a step.

**Test.** `ReportQueueTest.NewAnchorOfASmallRosterIsSentTwiceIfAnAdjacentRelayMayLackIt`. Of 200 seeds, 18 fail instead of 39, with 201 violations instead of 1,353, at the same traffic.

**Failed attempt.** Listeners kept the anchors that a relay had carried, to send them once they join: 38 seeds alone, and 20 with the fix.

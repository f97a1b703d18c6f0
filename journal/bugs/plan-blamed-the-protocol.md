# `plan` blamed the protocol for people who were out of range

- **Found by:** A model, as tester.
- **Symptom:** A failed plan said "not the terrain", although every connected entry was live.
- **Cause:** It compared the live share over people with the connected share over all radios, repeaters included.
- **Fix:** It tests the live share of the connected pairs. If both shares suffice, it refers to the causes that `simulate` lists.
- **Test:** `PlanSummary.VerdictDoesNotBlameTheProtocolIfConnectedPairsWereLive`.
- **Cost:** None.

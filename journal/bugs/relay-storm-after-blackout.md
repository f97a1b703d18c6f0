#Congestion outlasted a blackout

**Found by** the condition suite (K21), and traced by a model as tester. After 30 s of total loss, 2,000 radios were 47% live over the hour,
and 400 radios sent almost twice their usual bytes.

**Causes.**

- Relays timed out after 16 s, and neighbors after 56 s. In between every radio seemed uncovered, and volunteered without hearing the others:
  19 relays became 592. The blackout also counted as link loss, which retired the good relays.
- A `Backbone` holds 96 claims. A relay whose claim it dropped renewed that claim in every cycle, and never reached the test for resigning.

**Fix.** Relay timeouts and loss samples are suspended while no uplinks arrive. A relay that hears too many others may resign without a claim.

**Tests.** `BlackoutTest.RadiosDoNotVolunteerWhileNoFrameArrives` and `ExcessRelayTest.RelayResignsAlthoughAFullBackboneDropsItsClaim`.

**Each part.** These are the tester's figures for minute 12 of `blackout-2000`, with a 35 s round.

| variant | live | relays |
|---|---|---|
| Neither | 41% | 93 |
| Excess relays resign | 45% | 41 |
| Both | 99.8% | 18 |

At 95% loss, a trigger at zero uplinks left 49% live, so a large roster triggers at a quarter of its usual count. Earlier listener requests gained nothing.

**Cost.** A radio that is cut off keeps its list of relays until it hears an uplink again. `blackout` fell from 246 to 157 bytes per radio per minute.

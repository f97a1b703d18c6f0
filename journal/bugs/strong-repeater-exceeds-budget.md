# A strong repeater on a handheld's battery exceeds its budget, and splits the mesh

- **Found by:** A model, as tester, in the simulator.
- **Symptom:** At 37 to 44 dBm on 4.4 Wh, maps behind the repeater are incomplete for minutes. At 44 dBm, emergency flags also make it violate `energy`.
- **Cause:** A scenario is accepted if the battery covers the radio's own reports. Relaying is then shed, and flags are exempt from the budget.
- **Fix:** **None.** How much relaying needs depends on the topology, so no fixed limit separates the cases. `plan` proposes 100 Wh.
- **Failed attempt:** Frames for others left the energy of 1 s at full power to the radio's own frames, instead of 0.04% of the battery.
  On the test's scenario with seeds 1 to 20, `energy` at 44 dBm failed on 11 seeds instead of 20, and the live share fell by 4 points at 40 to 44 dBm.
  At 44 dBm one report per round already takes nearly all the spare power, so any repeat or flag exceeds the budget in time. No seed violates `energy` at 37 or at 40 to 43 dBm.
- **With coded gossip:** The budget holds, and so do the maps at 37 dBm. At 44 dBm they are live 59% of the time.
- **Test:** `ExpectedFailureRepeaterTest` and `RepeaterEnergyTest`.

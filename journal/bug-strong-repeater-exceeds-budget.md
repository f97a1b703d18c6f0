# A strong repeater on a handheld's battery exceeds its budget, and splits the mesh

- **Found by:** A model, as tester, in the simulator.
- **Symptom:** At 37 to 44 dBm on 4.4 Wh, maps behind the repeater are incomplete for minutes. At 44 dBm, emergency flags also make it violate `energy`.
- **Cause:** A scenario is accepted if the battery covers the radio's own reports. Relaying is then shed, and flags are exempt from the budget.
- **Fix:** **None; not tried for lack of time.** How much relaying needs depends on the topology, so no fixed limit separates the cases. `plan` proposes 100 Wh.
- **Test:** `ExpectedFailureRepeaterTest`. `RepeaterEnergyTest` passes with 100 Wh.

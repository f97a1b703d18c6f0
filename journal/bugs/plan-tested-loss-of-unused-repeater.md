# `plan --survive-loss` simulated the loss of an unused repeater

- **Found by:** A model, as tester.
- **Symptom:** 12 of 16 random plans were confirmed by losing a repeater that had no link.
- **Cause:** Losses were ranked only by the people that they disconnect. In a plan that meets its target, all tie, and the first was taken.
- **Fix:** Ties are ranked by the length of the remaining paths, and then by the repeater's links.
- **Test:** `Plan.CriticalRepeaterShortensThePathsOrHasTheMostLinks`.
- **Cost:** One more search per repeater. Simulating every loss would take up to 30 more runs.

# The verdict passed an emergency that the command post never saw

- **Found by:** A model, as tester.
- **Symptom:** "The mesh holds", although the command post was down from the raise to the clear, for under two minutes.
- **Cause:** A flag's reach counted only the maps that ran while it was raised.
- **Fix:** The command post always counts.
- **Test:** `CommandPostTest.EmergencyThatAStoppedCommandPostMissedIsUndelivered`.

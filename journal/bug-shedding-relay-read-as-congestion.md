# A relay that shed load read as congestion

- **Found by:** A model that compiled the known issues (K14).
- **Symptom:** Late in a shift, gaps behind a relay without spare energy had the cause `congestion`.
- **Cause:** The diagnosis allowed the whole 1% lead until the end of the shift, but a radio must start to
  repay it earlier.
- **Fix:** `is_energy_limited` allows only the lead that can still be repaid.
- **Test:** `CommandPostTest.RelayThatMustRepayItsLeadIsEnergyLimited`.

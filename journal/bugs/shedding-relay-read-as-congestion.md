# A relay that shed load read as congestion

- **Found by:** A model that compiled the known issues (K14).
- **Symptom:** Late in a shift, gaps behind a relay without spare energy had the cause `congestion`.
- **Cause:** The diagnosis allowed the whole 1% lead until the end of the shift, but a radio must start to
  repay it earlier.
- **Fix:** `is_energy_limited` allows only the lead that can still be repaid.
- **Test:** `CommandPostTest.RelayThatMustRepayItsLeadIsEnergyLimited`.
- **Measured:** Two groups of 100 radios behind one relay, for a 1 h shift with `budget.battery_wh = 0.27`: `congestion`
  took 33.8% of the seconds before, and none afterwards. Without an estimate of the relay's own reports, 19.1% remained.

# gpsd kept a u-blox receiver's status and speed from an earlier epoch

- **Found by** a model, as tester of the connectors, with gpsd 3.22 and modeled receivers without NAV-PVT.
- **Symptom:** After one dead-reckoned or time-only epoch, no later fix was a sample. With NAV-POSLLH first, a departing vehicle was live 559 m off with a radius of 497 m.
- **Cause:** gpsd merges these packets without clearing the last epoch's fields, and the radio checked only the epoch of the position.
- **Fix:** `UbxSolutions` also reads the fix type and the speed. A 3D fix in the epoch's packets overrides the status. The speed is at least the last
  stated one, plus a vehicle's greatest acceleration since then.
- **Test:** `test_packets_outweigh_the_status_and_speed_of_an_earlier_epoch` in tests/daemon/test_gpsd_positions.py.
- **Cost:** If gpsd reports before the epoch's velocity, a vehicle's speed counts as 3 m/s higher.

# gpsd paired a new time with an old position

Found by a model, as tester of the connectors, with gpsd 3.22 and generated u-blox packets.

**Symptom.** With NAV-SOL alone, the person stayed live at the first fix: 1,725 m off with a radius of 404 m. With NAV-SOL before
NAV-PVT, the first sample after an outage was 1,224 m off. A packet with `gnssFixOK` 0 was used as a fix.

**Cause.** gpsd 3.22 does not clear its fix between u-blox epochs, keeps latitude and longitude that it once derived from geocentric
coordinates, and ignores that flag in NAV-PVT.

**Fix.** `UbxSolutions` reads epoch, position and flag from the packets that gpsd forwards. A report counts with whichever of its two
positions is that of its epoch. Without such packets, the accuracy covers both.

**Test.** tests/daemon/test_gpsd_positions.py.

**Cost.** None for a receiver whose reports are consistent.

**Not covered.** Another binary driver that repeats an old position without geocentric coordinates equals a receiver that stands still.

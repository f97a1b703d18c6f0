# A u-blox time packet gave the last NMEA position a new time

Found by a model, as tester of the connectors, with gpsd 3.22.

**Symptom.** With NAV-TIMEGPS before NMEA positions, every sample was a second old. After a pause of 29 s, a vehicle was live, 1,140 m off with a radius of 606 m.

**Cause.** gpsd reports at the packet, with its time and the previous position. Only positions of u-blox packets were checked for their epoch.

**Fix.** After a u-blox packet, a report at a sentence's position must have that sentence's time of day.

That alone refused every fix of a receiver with NAV-TIMEGPS and only GGA: its reports with the right position have no time. Such a report now takes the time of
the report before it, if the sentence has that time of day.

**Test.** `test_report_at_a_time_packet_waits_for_the_sentence_of_its_epoch`, `APositionIsOutdatedAtThePacketOfALaterEpoch`. In 27 orders of sentences and
packets through gpsd 3.22, 8 had outdated samples before, and none after.

**Cost.** None measured.

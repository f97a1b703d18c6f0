# An NMEA receiver's 2D fixes were used

Found by a model, as tester of the connectors, with gpsd 3.22.

**Symptom.** A receiver dropped to three satellites and said so. The person stayed live, 400 m off (a modeled drift) with a radius of 144 m.

**Cause.** gpsd never lowers an NMEA receiver's mode from 3D to 2D while it holds an altitude.

**Fix.** `NmeaSolutions` reads the satellite counts of GGA, GNS and GSA, and GSA's mode. Neither suffices alone: in gpsd's recorded logs, three receivers
state mode 2 with up to 14 satellites, and one counts only GPS in GGA. A sentence that follows gpsd's report applies to the next epoch, unless that has
fewer satellites.

**Test.** `NmeaSolutionsTest`, `test_fix_that_a_sentence_disqualifies_is_no_sample`.

**Cost.** In the 145 logs of gpsd's test suite that have a 3D report, 47 of 2,602 seconds are no longer samples. Each has at most three satellites, or four and mode 2.

**Not covered** (`ExpectedFailureNmeaTest`). Mode 2 with five or more satellites. If GSA is the only evidence and follows the report, the first 2D fix is used. With several NMEA receivers
on one gpsd, a GSA sentence can count for the wrong one, since it names no device.

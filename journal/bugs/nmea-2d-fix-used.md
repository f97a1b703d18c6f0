# An NMEA receiver's 2D fixes were used

Found by a model, as tester of the connectors, with gpsd 3.22.

**Symptom.** A receiver dropped to three satellites and said so. The person stayed live, 400 m off (a modeled drift) with a radius of 144 m.

**Cause.** gpsd never lowers an NMEA receiver's mode from 3D to 2D while it holds an altitude.

**Fix.** `NmeaSolutions` reads the satellite counts of GGA, GNS and GSA, and GSA's mode. Neither suffices alone: in gpsd's recorded logs, three receivers
state mode 2 with up to 14 satellites, and one counts only GPS in GGA. A sentence that follows gpsd's report applies to the next epoch, unless that has
fewer satellites.

**Test.** `NmeaSolutionsTest`, `test_fix_that_a_sentence_disqualifies_is_no_sample`.

**Cost.** In the 145 logs of gpsd's test suite that have a 3D report, 47 of 2,602 seconds are no longer samples. Each has at most three satellites, or four and mode 2.

**Second fix.** All three of those receivers never state mode 3, so mode 2 now counts with any number of satellites once a receiver has stated mode 3. A sample
also waits up to 0.6 s for GSA sentences that follow gpsd's report. Through gpsd 3.22, a receiver that changed to mode 2 with eight satellites gave 60 further samples in 60 s before, and none after
(`test_two_dimensional_fix_whose_gsa_follows_the_report_is_no_sample`). A receiver with that habit that stated mode 3 once is refused (`AcceptsAReceiverThatStatesModeTwoForAllFixesButOne`, an expected failure); none is recorded.
For several receivers, see [their entry](sentences-of-another-receiver.md).

**No fix is possible** for two cases (`ExpectedFailureNmeaTest`):

- Mode 2 with five or more satellites, before any mode 3. These are the sentences of the good fixes in ch-4711.log, quectel.log and telit-pls83-w.log, so refusing them refuses those receivers.
- A 2D fix with four or more satellites in an epoch without a timely GSA sentence. Its sentences are those of a 3D fix, and the radio's slot cannot wait for a later one.

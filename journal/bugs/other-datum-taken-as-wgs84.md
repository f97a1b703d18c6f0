# Positions in another datum were taken as WGS 84

Found by a model, as tester of the connectors, with gpsd 3.22.

**Symptom.** A receiver set to NAD27 was live, 87 m off with a radius of 66 m, and `/health` was 200.

**Cause.** Nothing read the datum. gpsd converts none, and its reports mostly omit that of a sentence.

**Fix.** `ReceiverDatum` reads DTM, PGRMM and the report's datum. DTM's offset is added to the accuracy, which keeps the person on the map and does not depend
on its sign. Without an offset, the sample is dropped, and `/health` names the datum.

**Test.** `ReceiverDatumTest`, `test_radius_covers_the_offset_of_a_datum`, `test_fix_that_a_sentence_disqualifies_is_no_sample`.

**Cost.** A receiver that states a local datum without its offset has no position until it is set to WGS 84. None of gpsd's recorded logs does.

**Second fix.** The first second with a fix is no sample, which covers a receiver that states its datum in each cycle, also after the position
(`test_datum_that_follows_the_first_report_gives_no_sample`). That costs 1 s at the start. For several receivers, see [their entry](sentences-of-another-receiver.md).

**No fix is possible** for later fixes before the first statement (`ExpectedFailureDatumTest`). Until then, the output is that of a WGS 84 receiver that never states a datum, as most
in gpsd's recorded logs do. Any fixed wait delays all of those, and misses a longer interval.

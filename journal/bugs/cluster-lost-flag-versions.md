# `cluster` listed a delivered second raise as undelivered

- **Found by:** A model, as tester.
- **Symptom:** A radio without GNSS cleared and raised its flag while cut off. All maps got the second raise, but the
  report said that none did.
- **Cause:** The scorer tells two raises apart by `flag_version`, which neither `/api/view.bin` nor the recorded views
  held.
- **Fix:** `/api/view.bin?version=2` and record version 6 hold it. Records of versions 2 to 5 score as before, and those
  of version 5 can be rejoined.
- **Test:** `test_second_raise_without_gnss_counts_as_delivered`, `ViewCodec.KeepsTheFlagVersion`, and the fixtures in
  `tests/compatibility`.
- **Cost:** Earlier releases refuse the new records. Each polled entry has 8 more bytes.
- **Follow-up:** Another model found that an upgraded host rejoined hosts of the earlier release, which then could not score
  its records. The record version is now part of the keys between hosts, so all must be upgraded to continue a run
  (`HostsOfAnotherRecordVersionDeriveOtherKeys`).

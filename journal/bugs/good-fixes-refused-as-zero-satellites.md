# Every fix of a working receiver was refused as "0 satellites"

- **Found by:** a model, as tester (position 5).
- **Symptom:** With gpsd 3.25 and a u-blox receiver, or with an NMEA receiver without GSA, the radio stayed `unknown`.
- **Cause:** A sky view without satellites counted as empty. That holds for gpsd 3.22, but since February 2022 gpsd also
  sends one for new dilutions of precision alone. A receiver that marks no satellite as used counted as using none.
- **Fix:** Dilutions alone change no count unless gpsd states a release from before that change. Until a receiver has
  marked a satellite as used, the visible ones are the bound.
- **Test:** `GpsdDevicesTest.ASkyViewWithOnlyDilutionsKeepsTheSatelliteCount` and
  `UsedSatellitesCountOnlyOnceTheReceiverHasMarkedOne`.

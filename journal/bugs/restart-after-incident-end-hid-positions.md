# A restart after the incident's end hid all stored positions

- **Found by** a model, as tester of the operator's procedures.
- **Symptom:** A person raises a flag and their radio dies. `duration_s` passes, and another radio restarts. It showed the emergency without a position, for good.
- **Cause:** The clock refused each sample after the end. Without a time, no position has an age, and the catch-up never starts.
- **Fix:** After 110 s of consistent samples, such a time gives the ages of the stored tracks, which are then shown. It serves no frame or report.
  The wait keeps a short time error from showing the tracks of a backup before the neighbors were asked.
- **Test:** `StorageFaultTest.RestartAfterTheIncidentsEndShowsTheStoredPositions` and `WrongTimeAfterTheIncidentsEndShowsNoTrackOfABackup`.
- **Cost:** 48 bytes of RAM. A time over 40 days after the incident's start is still refused, since an age in milliseconds has 32 bits.
- **Regression,** found by a model, as tester: a restored backup showed an older position, which no neighbor can correct after the end. Only original storage is now shown
  (`BackupShowsNoOlderPositionAfterTheIncidentsEnd`).
- **Still open:** A state that was copied, upgraded or converted counts as a backup, as does one whose first catch-up the end interrupted, and shows no position until `duration_s` is raised (`CopiedStateShowsItsPositionsAfterTheIncidentsEnd`).
  A radio without any GNSS time shows none either, since it knows no age.

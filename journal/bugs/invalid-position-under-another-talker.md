# A position that was invalid under one NMEA talker stayed invalid under another

- **Found by** a model, as tester, by reading. Another showed it with real gpsd and a synthetic receiver.
- **Symptom:** A receiver marked its position as estimated in GP sentences, and then stated the same position as valid in GN sentences.
  While the person stood still, they were on no map. With GP throughout, they were live.
- **Cause:** Only a sentence with the same talker and type released an invalid position.
- **Fix:** A valid sentence of the same type from another talker releases it too, unless both have the same time.
- **Test:** `InvalidFixesTest.AnotherTalkerReleasesAPositionOnlyInALaterEpoch`.
- **Cost:** None known.

# A rejoin repeated emergency inputs and reset batteries

- **Found by:** A model, as tester (operator 9, and a lead on batteries).
- **Symptom:** A cleared flag was raised again on all maps, and a fault that ended during the outage never
  ended.
- **Cause:** A new `RealTimeChannel` knew nothing of the earlier one.
- **Fix:** It starts from a `RadioCheckpoint` per radio, derived from the recorded seconds: the last second in
  which the radio ran, and its charge.
- **Test:** `RejoinSendsOnlyTheEmergencyInputsThatARadioHasMissed` and `RejoinKeepsTheBatteryShare` in
  `RealTimeChannelTest`.

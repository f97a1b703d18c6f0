# A `busiest` fault moved to another radio after a rejoin

- **Found by:** A model, as tester.
- **Symptom:** `cluster` exited with 1 for about 160 `radius` and `authenticity` violations that the protocol had not caused.
- **Cause:** The new medium repeated the selection without any traffic, and the scorer used the recorded one.
- **Fix:** The medium gets the recorded selections, and records each one that it has to make for a past fault.
- **Test:** `RealTimeChannelTest.RejoinKeepsARecordedBusiestSelectionAndRecordsANewOne` and `test_rejoin_keeps_the_radio_that_a_busiest_fault_selected`.
- **Cost:** None.

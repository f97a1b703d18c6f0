# gpsd reported an epoch before the sentence with its position or speed

- **Found by** a model, as tester of the connectors, with gpsd 3.22 and modeled receivers.
- **Symptom:** After a pause of the receiver, a vehicle was live 815 m off with a radius of 133 m. In another order of sentences, its speed ceiling was 8 m/s at 34 m/s.
- **Cause:** After one irregular epoch, gpsd reports early. With ZDA first, it pairs the new time with the last position. With GGA first, it states the mean
  speed since its last fix. The radio took the first report of each second, and checked the position's time only after a u-blox packet.
- **Fix:** A position of an earlier epoch is ignored if it was reported in time or is over 4 s old, and is otherwise extended at the speed limit. A speed that no sentence of
  the epoch has stated grows by the acceleration limit since the last sample.
- **Test:** `test_report_that_precedes_the_position_sentence_is_not_taken_as_current` and
  `test_speed_that_no_sentence_states_covers_the_acceleration_since_the_last_fix` in tests/daemon/test_gpsd_positions.py.
- **Cost:** While gpsd reports before RMC, a vehicle's speed counts as 3 m/s higher, and as the limit in the first sample.

**Still open** (`test_position_that_gpsd_reports_only_in_the_next_epoch_keeps_its_time`, an expected failure): the age of an extended position counts from the report's time, as it did
before. With its own time, every sample of such a receiver would be too late. Only a mock of gpsd has shown this order.

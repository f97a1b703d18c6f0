# A dead-reckoned u-blox position is used if its status packet is lost (open)

- **Found by** a model, as tester. Another showed it with real gpsd and a synthetic receiver.
- **Symptom:** With NAV-POSECEF ahead of NAV-SOL, the receiver began dead reckoning while its NAV-SOL packets were lost. Both maps were 83 m off with a radius
  of 66 to 81 m, for 4 s. With NAV-SOL delivered, nobody was outside the radius, nor with a lost status in four other packet sets.
- **Cause:** The last stated validity also applies to packets without that flag.
- **Fix:** None attempted. Requiring a status in each epoch would put a receiver that states it less often than its position on no map.
- **Test:** `test_packet_whose_epoch_lacks_its_status_is_no_sample`, an expected failure.

# `slotted` stayed congested after a mass restart

- **Found by:** The fault search (K25; `fuzz --protocol slotted`, seeds 20000338, 23001234, 23001461 and 23001489).
- **Symptom:** 110 to 340 of 250 to 370 scattered radios became relays and remained so. As few as 30% of the entries were live.
- **Cause:** In a scattered field no radio has a competitor, so all that see a gap join in one cycle: 131 on the first seed. None then
  resigned. The rule for surplus relays counted only those with 20 dB of margin, and collisions always left some relay timed
  out, which blocks an ordinary resignation.
- **Fix:** On a crowded channel, 16 relays with a lower number at any margin make a relay surplus.
- **Test:** `RelaySelectionTest.RelayAmongManyDistantRelays*`.
- **Measured:** Seed 23001489 ends 100% live with 24 relays, instead of 47% with 221. Its `rebuild` violations fall from 9.5 to 2.1 million, and
  those of 23001234 from 7.5 to 1.3 million. Both still fail. An uncrowded channel is unaffected.

| failed attempt | result |
|---|---|
| 8 or 12 relays instead of 16 | Better in these fields, but worse in the camp of seed 12: 17,113 violations instead of 1,726, and a late clear |
| Ignoring timed-out relays on a crowded channel | 43 instead of 44 of 1,500 seeds fail, but seed 1 of `all-restart.toml` does too |
| Joining with a probability of 1 / neighbors, at 7, 14 or 22 dB | 50 to 56 failing seeds of 2,000 instead of 47, with 55 to 65% fewer violations |
| The same, and at the latest in the radio's own uplink | 101 of 4,000 instead of 104, with 73% fewer violations; but 5 instead of 2 of 12 seeds of `all-restart.toml` fail |

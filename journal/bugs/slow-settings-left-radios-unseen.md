# Accepted settings left radios unseen without any fault

- **Found by:** A model, as tester (a lead).
- **Symptom:** See the table.
- **Cause:** Three. Two clocks differ by up to twice `gnss.time_error_us`, but a receiver tolerated only that error plus
  half a frame, and took the nonce of the wrong slot. A cycle held 400 frames even for two radios, so one lost report of
  a 30 to 45 s round made an entry stale. With `slotted`, a lead of 1,000 ms took 4 s of each 5 s cycle.
- **Fix:** A receiver tries the adjacent slots if its clock error allows them. A small roster gets a shorter round.
  `slotted` merges cycles until the lead takes at most a quarter. Drift periods are unchanged, so stored tracks stay
  valid.
- **Test:** `SlowChannelTest`.
- **Cost:** Small rosters on such channels send up to 2.8 times the bytes. With a time error above 3 ms, a forgery has
  three tries. With a lead of 400 ms, `slotted` is 0.1% less live among 15 radios or fewer.
- **Open:** Over several hops, `slotted` still rebuilds late with such settings, and so does the default protocol with a time
  error of 50 ms (both since deleted; coded gossip passes `MapsAreBuiltOverFourHopsAtALowBitRate`).
- **Failed attempt:** The shortest cycle that holds the slots raised the live share of 15 radios at 50 ms from 69% to 94%, but
  broke `rebuild` in 20 of 20 runs instead of 8.

Mean live share over seeds 301 to 320 of `scenarios/quick.toml`, and in parentheses the runs that failed:

| setting | radios | default, before | after | `slotted`, before | after |
|---|---|---|---|---|---|
| `time_error_us = 20000` | 2 | 90.5% | 99.7% | 86.8% (6) | 99.0% (1) |
| | 15 | 90.2% (1) | 95.3% | 95.5% (18) | 98.3% (8) |
| `time_error_us = 50000` | 2 | 75.3% (5) | 94.8% | 71.9% (8) | 99.5% |
| | 15 | 69.1% (8) | 81.9% (9) | 84.1% (20) | 97.6% (13) |
| `bitrate_bps = 1200` | 2 | 98.2% | 99.9% | 93.2% (8) | 99.7% |
| | 15 | 99.0% | 99.6% | 88.2% (20) | 95.1% (17) |
| Lead of 1,000 ms | 15 | refused | refused | 95.9% (2) | 98.7% |

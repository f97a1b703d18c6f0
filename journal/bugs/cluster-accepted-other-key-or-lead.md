# `cluster` accepted another key on a rejoin, and hosts with different transmit leads

- **Found by:** A model, as tester.
- **Symptom:** A rejoin without `--key-file` made every radio exit, and the run failed for good. Radios with different leads refuse each other's frames.
- **Cause:** Neither value was compared.
- **Fix:** The work directory keeps a fingerprint of the key. The lead is part of the keys between hosts, so such hosts do not start.
- **Test:** `test_rejoin_with_another_key_is_refused_and_leaves_the_run_intact` and `test_hosts_with_different_transmit_leads_do_not_start`.
- **Follow-up:** Another model found that the fingerprint was not synced, and that an empty one refused the right key. It is synced, and rewritten if truncated.
- **Cost:** Media that are started by hand need the same `--transmit-lead-ms` too.

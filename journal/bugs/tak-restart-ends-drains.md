# One outage of a TAK server ended its drains until the radio restarted

- **Found by** a model, as tester. It was a regression of [an earlier fix](tak-server-stalls-output.md).
- **Symptom:** A server without pongs refused connections for 12 s. After a later stall of 45 s, it read seven views over 11 s late instead of two.
- **Cause:** A refusal after a drain counted as a limit on connections, for good. One refusal does not tell that from a restart.
- **Fix:** `CotDrainPolicy` repeats the load with probes, whose refusal interrupts no view. Drains resume once more probes have succeeded than
  connections preceded the refusal. A failed probe is retried with backoff.
- **Test:** `test_drains_resume_after_an_outage_that_follows_a_drain` in tests/daemon/test_cot.py, and `CotDrainPolicyTest`.
- **Cost:** After such an outage, regular drains pause for about as long as they had run, and for at most 768 probes. A first version stopped at 12 probes, and another model
  showed that a server with a limit of 15 connections then got a second gap. A limit above 768 still does. In 420 s, a server that accepts three connections a minute had one gap of 15 s, as before.
  One that keeps only its newest connection got three probes instead of one, and each delayed a view by 1 s.

# 400 real radios at six hops are late under faults

- **Found by** the load script and checker of a model, as tester, at commit c6b885e. [The counts](../../docs/guarantees.md#known-violations) are from two runs on a loaded host.
- **Symptom:** Some subjects were not live 120 s after an observer's boot. In one run, maps showed a raise for up to 11 s about 150 s after its clear, and lacked another raise 130 s after it.
  In the other, one radio advanced one entry while its writes failed, and never moved it back; that fits [the unsynced tracks](../../docs/protocol.md#storage).
- **Cause:** On coded gossip, [recovery traffic](../independent-check.md#why-rebuild-fails-at-six-hops), which the simulator reproduces. The first runs were not traced, because the records were not kept. The channel was congested, as in the [fault search failures](fault-search-failures.md) with the same symptoms.
  Three runs at b9750ae and one at 6805f4c, with other seeds, had no `rebuild` violation.
- **Comparison:** The first run's faults were repeated on both commits at the same time. `rebuild` had 261 violations at 6805f4c and 78 at aa7e00d. Only aa7e00d had a late flag:
  one clear reached a crew after 159 s, against 107 s. In both runs that crew often showed the subject as stale. One pair of runs cannot tell a regression from chance.
- **Fix:** None.
- **Test:** The expected failures in tests/faults/six_hop_recovery_test.cpp, suite_recovery_test.cpp and expected_coded_failure_test.cpp show lateness under overload in the simulator.

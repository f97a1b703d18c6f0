# Review of changed tests

A model that had not written these changes compared the tests of commit fd0200a with those of commit 4292c1a4. It read each difference in an existing test, and compared the lists of test names.
No test that passed became an expected failure or was skipped, and no file of the scenario suite changed.

## Eased

| test | change | verdict |
|---|---|---|
| `StoredPositionsAreShownInTimeOnALossyChannel` | An expected failure over seeds 1 to 20 became a passing test of seeds 1 to 5, and then of the drawn seed alone. | The drawn seed is fixed: 31 vanished entries before. The bug is not: seeds 2 and 16 failed during the work, and seed 13 fails at 4292c1a4. It needs its expected failure too. |
| `LoadControlTest.ColdStartLeavesTheSlackUnchanged` | Replaced by `LatencyAtALowRateLeavesTheSlackOnFootUnchanged`. At a latency of 25 s, the slack level aboard must be below 4 instead of 0. | Weaker. It follows the new controller, and no unit test now covers the slack in a cold start. `ColdStartTest` covers only the time to a full map. |

## Changed with the design

| test | change |
|---|---|
| Three other cases of `LoadControlTest` | They test the new inputs, which are the drivers and the bits in flight. The return after an overload now also needs fewer drivers. |
| `TheSlackLevelFollowsItsTargetWithHysteresis` | Level 6 is held at a target of 5.2 instead of 4, since the hysteresis is narrower. |
| The random messages of `exchange_frame_test.cpp` | No open request is drawn, since that message is gone. |
| The limits of `duration_s` and of the storage, and the state's version | The same assertions, at the new values. |

## As strict or stricter

| tests | change |
|---|---|
| Waits in the daemon's, the cluster's and the browser's tests | They wait for a state that another process publishes later. `test_shutdown_repeats_a_raise_until_its_echo` lost a timeout of 10 s, but its sender has exited by then, so only the observer's sync is awaited. |
| `test_flag_without_gnss_and_storage_is_pending_until_its_echo` | It kills the sender at the echo, so it still proves that the observer held the notice. |
| `test_setting_mismatch.py` | It now runs. A missing log line ends in the runner's timeout instead of an assertion. |
| `StateStoreTest`, `StateStoreFaultTest`, `StateChangeFaultTest` | The same faults in the log's layout, from versions 2, 3 and 4. The backup's bytes are compared instead of its size. |
| The late first fix, the clear on a full disk, the stronger repeater, and the key change with an upgrade | Expected failures that now must pass in the same situation. |
| `StoredPositionsAreShownInTimeUnderCongestion` | This expected failure searches 100 seeds instead of 20. |

The reviewer itself changed `order_inbox.test.js` and `IsolatedPostWithEmptyStorageReplacesNoActiveOrder`, so those two had no independent review.

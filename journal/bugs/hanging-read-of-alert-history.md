# A hanging read of `cot-alerts.json` kept the radio off the air

**Found by:** a tester (a model) of the connectors, together with the same fault of `state.bin`.

**Symptom:** with `--cot`, the radio sent no report or flag, and never printed its address, while the read blocked.

**Cause:** `CotHistoryStore::load` read on the main thread, before the radio starts.

**Fix:** it reads on a detached thread, and treats the file as unreadable after 5 s.

**Test:** `test_radio_sends_its_flag_while_the_read_of_its_alert_history_hangs`.

**Cost:** a disk that needs over 5 s for the read loses the alert history, as a read error does.

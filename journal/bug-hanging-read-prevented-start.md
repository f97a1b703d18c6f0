# A disk that hung in a read kept the radio from starting

Found by a model, as tester of the connectors.

**Symptom.** While a read of `state.bin` blocked, the radio had no HTTP server, and sent no report or flag.

**Cause.** Only syncs ran in the background.

**Fix.** The state is opened on another thread. After 20 s the radio starts without storage, as after a read error, and leaves the file unchanged.

**Test.** `test_radio_starts_sends_its_flag_and_stops_while_its_disk_hangs_in_a_read`.

**Cost.** A disk that needs over 20 s is not used until the next start.

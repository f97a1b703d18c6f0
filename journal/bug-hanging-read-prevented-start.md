# A disk that hangs in a read keeps the radio from starting

Open. Found by a model, as tester of the connectors.

**Symptom.** While a read of `state.bin` blocks, the radio has no HTTP server, and sends no report or flag.

**Cause.** Only syncs run in the background.

**Failed attempt.** The radio started without storage after 20 s. A model, as tester, then showed that one read of 22 s kept a stored, acknowledged raise
from being sent for the whole boot, and moved a position back at the next one. That is worse than a late start, so it was undone. A fix has to merge
a late state into the running node.

**Test.** `test_radio_starts_while_its_disk_hangs_in_a_read` is an expected failure. `test_slow_read_at_the_start_keeps_a_stored_raise` guards against the attempt's fault.

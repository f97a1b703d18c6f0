# A disk that hangs in a read kept the radio from starting

Found by a model, as tester of the connectors.

**Symptom.** While a read of `state.bin` blocks, the radio has no HTTP server, and sends no report or flag.

**Cause.** Only syncs run in the background.

**Failed attempt.** The radio started without storage after 20 s. A model, as tester, then showed that one read of 22 s kept a stored, acknowledged raise
from being sent for the whole boot, and moved a position back at the next one. That is worse than a late start, so it was undone.

**Fix.** The state is read on another thread. After 5 s, a node without storage serves HTTP and exchanges flags. It gets no GNSS samples, so it uses no slot time and shows
no position that the state could contradict. When the read ends, a second node boots from the state, and gets the first one's last request and flag frames.

**Regression,** found by a model, as tester. The second node at first got only the request. It lost raises that the first had echoed, and the lineage of its own raise
(`test_raise_that_a_radio_shows_during_a_slow_read_outlasts_it`, `test_raise_during_a_slow_read_does_not_undo_a_later_clear`).

**Test.** `test_radio_starts_while_its_disk_hangs_in_a_read`, `test_request_during_a_slow_read_replaces_the_stored_one` and `test_slow_read_at_the_start_keeps_a_stored_raise`.

**Cost.** Until the read ends, a flag has no position, and a state that the radio must refuse is not detected. Clients see the second boot as a restart.
A raise that no radio echoed in that time is like one before a storage loss. Another `--state-directory` makes a radio with such a disk visible.

**Still open.** A stored raise is known only from the unread state (`test_radio_requests_its_stored_raise_while_its_disk_hangs_in_a_read`). Positions in that time were the failed attempt.

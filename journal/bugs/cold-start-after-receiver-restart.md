# A cold start was not covered after a restart of the receiver, or without reports

Found by a model, as tester of the connectors, with gpsd 3.22.

**Symptom.** After the receiver was plugged in again, the person was live, 520 m off with a radius of 84 m. A receiver that sends only GSV before its
first fix got no bound either.

**Cause.** Only the process's first fix could be a cold start, and only reports without a fix showed the search.

**Fix.** A new connection, a change of gpsd's devices, or 2.5 s without output is a possible restart; the last covers a power loss on a serial line.
Sentences without a report for 4 s are a search too. Counting sky views failed: gpsd makes none of a GSV without satellites.

**Test.** `ColdStartBoundTest`, `test_cold_start_after_a_restart_of_the_receiver_is_covered`, `test_cold_start_with_only_gsv_sentences_is_covered`.

**Cost.** A radius of about 600 m for a minute after any outage that has both such an event and a search, also if the receiver did not restart.

**Second fix.** Three more signs count: 20 s without any output, which is enough for a silent search; sky views without a report; and 20 s without a fix after an RMC sentence has omitted or stepped the time,
as after a brief restart (`CoversAReceiverThatIsSilentUntilItsFirstFix`, `test_cold_start_with_only_sky_views_is_covered`, `test_cold_start_after_a_restart_without_silence_is_covered`).
Another model showed that a first version took an output interval of 5 s for a step, and each short outage of a recorded Quectel receiver for a restart.
The wide radius now also follows a pause of gpsd for 20 s, and an outage of 20 s in which a receiver omits the time.

**Third fix.** A pause of the radio counted too, because the radio reopened its connection and discarded the queued reports. It now keeps the connection, takes its own pause
out of each silence, and looks for a gap in the times of the queued fixes (`APauseOfTheRadioIsNoColdStart`, `CoversASilentSearchThatOverlapsAPause`, `test_pause_of_the_radio_is_no_cold_start`).

**No fix is possible** without any of these signs (`ExpectedFailureColdStartTest`). A restart with under 2.5 s of silence that keeps the time has the output of an ordinary outage, and a search that
ended before the radio started has none. Covering them takes a radius of 600 m after every outage and every start.

# The first announcement of a provisional raise lost to an older clear

**Found by** a model, while tracing seed 30000128 of the fault search.

**Symptom.** A radio without storage or time raised its flag, showed `sent`, and died within a second. Its neighbors had heard the raise, and kept the older clear.

**Cause.** A raise is marked as provisional when its sync ends, and the announcement left before that.

**Fix.** That announcement waits 0.1 s. A slower sync is followed by [a second one](raise-lost-after-slow-or-failed-syncs.md). Marking the raise at once
[undid later clears](flags-after-storage-loss.md).

**Test.** `FirstAnnouncementOfAProvisionalRaiseReplacesAnOlderClear`, which failed before with both protocols.

**Cost.** 0.1 s for a raise without a verified clock.

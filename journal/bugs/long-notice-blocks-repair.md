# A long notice blocked all repairs with 32-byte payloads

**Found by** a model, by reading.

**Symptom.** With `max_payload_bytes = 32`, a holder passed on no notice from the first long one on.

**Cause.** A notice with a lineage, a late time and a high sequence number exceeds that table frame. It was left out, and stayed first in the queue.

**Fix.** Such a notice is sent as a flag frame, which holds every notice.

**Test.** `LongestNoticeIsPassedOnWithTheLeastPayload`, which fails on 013f003.

**Cost.** None.

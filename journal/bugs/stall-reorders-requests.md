# A stall of the HTTP thread could apply a clear after a later raise

- **Found by** a model that read the tests for races.
- **Symptom:** Of two queued requests, 200 ms apart, the later one was applied first if its connection was older and the thread stalled for
  1 s at one point. It was seen only with an injected stall.
- **Cause:** The server read the age of each request in turn, so a stall between two reads made the second look older.
- **Fix:** A pass that takes over 1 ms is repeated, up to four times.
- **Test:** `RequestOrderTest.AStallWhileTheArrivalTimesAreReadDoesNotReorderRequests`.
- **Cost:** Two clock reads per pass.

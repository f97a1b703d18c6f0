# A radio aborted when it could not create a thread

- **Found by** a model, as tester.
- **Symptom:** At the process limit, a radio ended with SIGABRT at the first emergency with `--cot`, or while gpsd or the TAK server was down.
- **Cause:** `start_detached_task` let the exception of `std::thread` escape into threads that catch none.
- **Fix:** The task then runs on the calling thread, so the history is still written and connections are still opened.
- **Test:** `DetachedTaskTest.RunsAlthoughNoThreadCanBeCreated`.
- **Cost:** At the limit, a hanging disk or name server blocks the caller.

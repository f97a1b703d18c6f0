# Failed storage kept a radio from starting

Found by a model, as tester (flags F9).

**Symptom.** No flag was sent after a boot with a hanging sync, a corrupt header on a read-only disk, or no
directory on a full one. A hanging sync also blocked SIGTERM.

**Cause.** The store's constructor synced, renamed and created on the main thread, and threw.

**Fix.** Each of these is now repeated by the sync thread until it succeeds. The start and the exit wait at most 2 s
for a sync. A wrong path or permission still exits 2.

**Test.** `StateStoreFaultTest.StartsWith*`, and tests/daemon/test_storage.py.

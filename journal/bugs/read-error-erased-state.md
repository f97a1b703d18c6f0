# One read error erased the state

Found by a model, as tester (flags F5).

**Symptom.** After one EIO at a boot, all records were zeros, and an acknowledged raise was gone.

**Cause.** The read was not checked, and the whole image was written back.

**Fix.** The store never writes to a file that it could not read. The radio runs without storage, so that it can
send a flag, and `/health` has the error.

**Test.** `StateStoreFaultTest.UnreadableFileIsNeverOverwritten`.

# A restart after a full disk revives a cleared emergency

- **Found by** a model, as tester.
- **Symptom:** An observer stored a raise, could not store its clear, and restarted. TAK and the page showed the emergency again,
  for 2 s with neighbors in range.
- **Cause:** The radio shows a stored raise at once, and no client hides a raise for its version.
- **Still open** (`ExpectedFailureCotTest`). A subject with restored storage and no GNSS time issues a new raise with the same
  version as the cleared one. A client that hid that version would hide a real emergency, and a view has nothing else that
  separates the two.

A clear that the sender missed while it was down (K11 a) also waits for a neighbor's notice. That took 5 to 7 s in 8 of 12 runs,
and 10 or 26 s in the others. Clients still hold that alert, and withholding it after a boot would hide a real one from a new client.

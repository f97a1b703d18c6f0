# `cluster` passed runs that it had not checked

- **Found by:** A model, as tester (operator 4, 5 and 13).
- **Symptom:** "Promises: all kept" and exit status 0 without any record of one host, after repeating an
  interrupted command past the end, and after one flipped bit. `--score-only` also named the wrong protocol.
- **Cause:** The scorer shortened the run to whatever records it found, any bad block counted as the end of
  its file, and no record held the protocol.
- **Fix:** `list_missing_records` compares the records with the duration and with what the peers saw, and a
  finding gives status 3. A join after the end is refused. A bad block that precedes an intact one is
  corruption. Record version 5 adds the protocol, so a run of version 4 can be scored but not rejoined.
- **Test:** tests/cluster/test_records.py; `HostThatRanWithoutRecordsFailsTheRunButALostOneDoesNot` and
  `FlippedBitBeforeTheLastBlockIsRefused` in `RunReplayTest`.

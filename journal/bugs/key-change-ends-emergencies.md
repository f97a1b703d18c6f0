# A key change ended every emergency

**Found by:** a tester (a model) of the operator's procedures.

**Symptom:** the documented key change, with new state directories, removed an echoed flag from every map, its
owner's included, and the last positions and flags of dead radios. No page said so.

**Cause:** the header and the record checksums are bound to the key, and no conversion existed.

**Fix:** `radio --previous-key-file` converts a state with that key's fingerprint in memory (`reencode_storage`), and the
first sync replaces the file. The operator must name both keys, so a mistyped `--key-file` still ends the start, and
keeps the file. The conversion has no trusted current time, so it uses only the radio's stored clock record:

- **Notices keep their versions,** so a radio that missed a clear does not raise the flag again. A holder of the old key can
  forge the largest version, which no request could follow. A notice after the radio's reserved time is therefore
  dropped if it is a clear. A raise becomes a provisional raise at time 1, with a lineage derived from the new key: it is
  concurrent with all old clears, and the same on all radios.
- **The own raise becomes provisional,** so the radio reissues it over a forged clear with a plausible time.
- **A lockout** is a stored backward step that the reservation has not passed. The conversion then drops the reservation and moves the tracks
  back by the step, in whole rounds. A track that would pass the incident's start gets the largest time error level.
  Outside a lockout the clock record and the tracks are unchanged.
- Tracks that the outdated marker selects are dropped, and commit numbers continue.

**Rejected:** scaling all notice times to below any new request is not idempotent: a radio that skips one of two changes would hold
higher versions than the others. The host's wall clock as the current time would overstate all ages on hosts without a real-time clock.
The first test for a lockout, `reached_s < step_time_s`, failed with `slotted` (702 s against 700 s), because the reservation
advances until the fifth corrected sample.

**Test:** `tests/compatibility/key_change_test.cpp`, `ReleasedStateTest.KeyChangeNeedsThePreviousKeyAndKeepsPositionsAndFlags`,
`StateStoreFaultTest.KeyChangeOnAFullDiskKeepsTheFileOfThePreviousKey` and `tests/daemon/test_key_change.py`.

**Cost:**

- Forged positions and flags with plausible times survive for radios that never return.
- After a lockout, an age has the error from the shift and again from the time error level. If the error's size is unknown,
  all tracks move to the incident's start, and radios no longer know which of two positions is newer.
- Clients treat any clear under a new key as later. If their radio's storage missed a raise, its older clear hides the
  emergency until a neighbor states the raise.

The first conversion could [revive a cleared emergency](key-change-revives-emergency.md).

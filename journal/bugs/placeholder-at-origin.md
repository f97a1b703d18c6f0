# A restarted TAK sender put a second alert at the origin

- **Found by** a model, as tester (K11 d).
- **Symptom:** For 36 s, clients showed an alert at a place where nobody was.
- **Cause:** The radio withholds stored positions after a boot, so it sent the placeholder for an unknown position.
- **Fix:** The placeholder is at the stored position, still with its own uid and an unknown `ce`.
- **Test:** `test_placeholder_after_a_restart_is_at_the_stored_position` in tests/daemon/test_cot.py.

The second alert remained. The sender now stores the point of each alert, and after a restart repeats the alert there under
its own uid (`test_restart_adds_no_second_alert`).

**Still open** (`ExpectedFailureCotTest`) if that file is lost, restored or over a minute old. Trusting an older one
moved an alert back by 393 m for a tester, after another sender had run in between. The sender then cannot know whether a client has the
first alert, so omitting the placeholder could hide an emergency. Using the first alert's uid would move it back.

# One roster name disabled the page

- **Found by** a model, as tester (clients 13).
- **Symptom:** With an emoji in CESU-8, `/api/incident` returned 500.
- **Cause:** The standard library's facet accepts encoded surrogates as UTF-8, and the JSON library does not.
- **Fix:** `get_utf8_prefix` ends at a surrogate, so every text input refuses it with its line.
- **Test:** `RosterTextTest` in tests/daemon/view_export_test.cpp.

# A forged sample lag gave a negative fix time

- **Found by:** `coded_node_fuzzer`.
- **Symptom:** An entry had `fix_time_s=-3` at second 4. The same field could move a fix before the held one. No honest radio sends either.
- **Cause:** The merge compared report times, and nothing bounded the sample lag that is subtracted from them.
- **Fix:** `SubjectTable::merge_anchor` compares sample times too. A step's lag is limited to less than a round, and a stored lag to the fix time.
- **Test:** `ReportWindowTest.AnchorWhoseSamplePrecedesTheIncidentOrTheHeldFixIsRefused`.

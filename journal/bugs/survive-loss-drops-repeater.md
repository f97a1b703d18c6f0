# `--survive-loss` removed the repeaters that connect a division

- **Found by:** a model, as tester (planning 6).
- **Symptom:** With too few repeaters for a backup, the plan had none, and a division was at 0%.
- **Cause:** The reduction compared only the deficit after the worst loss.
- **Fix:** It may not raise the deficit without a loss either.
- **Test:** `SiteSearch.SiteWithoutABackupIsKept`.

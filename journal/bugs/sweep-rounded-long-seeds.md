# `sweep` rounded a range of long seeds

- **Found by:** A model, as tester.
- **Symptom:** `--vary seed=A:B` with 15 or more digits ran one other seed repeatedly.
- **Cause:** Values were doubles, printed with 14 digits.
- **Fix:** Bounds have 64 bits of precision, and integers are printed in full.
- **Test:** `SweepAxis.KeepsEveryDigitOfALongSeed`.
- **Cost:** None.

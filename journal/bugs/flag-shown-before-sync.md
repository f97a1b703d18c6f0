# A restart reverted a flag that was shown

Found by a model, as tester (flags F12, load 5).

**Symptom.** An observer that was killed within 1 s of showing a clear showed the raise again for 40 s.

**Cause.** Tracks waited for their sync, but flags did not.

**Fix.** The map has the stored flag until the newer one is synced. A sync that fails or takes 2 s hides no flag.

**Test.** `StorageFaultTest.ShownFlagSurvivesAnImmediatePowerLoss` and `FlagIsShownWhileSyncsFailOrHang`.

**Cost.** A flag appears up to 1 s later.

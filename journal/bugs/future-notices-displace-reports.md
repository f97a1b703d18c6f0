# Notices with a future time displaced all reports

**Found by** `ForgedMessageTest`, which failed on five of six other seeds.

**Symptom.** In gossip mode, every frame of a small mesh held the same seven notices and no report, so entries turned stale.

**Cause.** A notice is repeated in every frame while it is at most 15 s old. One from a clock that was ahead has a negative age until its time has passed.

**Fix.** Both protocols use the absolute difference. Such a notice is still forwarded when it is new, and table frames deliver it.

**Test.** `NoticeRepeaterTest`.

# Observers created winning notices from tracks

**Found by** models working as testers: load 2 and 3, flags F3, operator 1.

**How it showed.** With all storage intact, an acknowledged raise was erased on all maps, or a clear was undone.

**Cause.** If a track's flag differed from the held notice and the track was later, the observer created that notice's successor. It was
stored, forwarded and adopted by the subject. But a provisional or inferred notice has too early a time, so older tracks counted as later.

**Fix.** A track never changes a held notice, so the times of reports no longer order flags. The subject sets its track's flag only for its
first raise. The bit stands for `first_raise_notice`, which is older than every later request. [Table frames](notices-stop-spreading.md) deliver the rest.

**Failed attempt.** Without that bit, 300 simultaneous flags congested the channel.

**Tests.** `StoredReportDoesNotUndoAClearMadeBeforeTheFirstFix` fails on 81be83c with both protocols. `TrackStatesOnlyTheFirstRaiseAndChangesNoHeldNotice` checks the rule.

**Cost.** Clears and later raises no longer travel in tracks.

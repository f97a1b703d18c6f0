# Three fixes had no regression test

- **Found by:** a model that compared the journal with the tests.
- **How it showed:** [The independent check](../independent-check.md) and [large rosters](../large-rosters.md) recorded fixes without a test.
- **Cause:** Each defect needs overload or a large roster, so only long simulations reached it.
- **Fix:** Component tests that set that state directly. The product is unchanged.

| defect | test | fails with this change |
|---|---|---|
| Under overload, one equal anchor released an old last known position. | `CatchUpEvidenceTest` | `CatchUp::may_show` accepts `is_matched` without a score. |
| A peer's stale track was shown although a later step was logged. | `LargeRosterEvidenceTest` | `CatchUp::may_show` ignores the gap in a large roster. |
| A congested gossip frame skipped urgent notices. | `NoticeRepeaterTest` | `NoticeRepeater::add_notices` stops at the limit for older notices. |

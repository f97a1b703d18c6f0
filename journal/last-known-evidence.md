# Evidence for last known positions, and views under slow storage

## Explicit answers: built, not adopted

Problem: after a storage loss, the catch-up takes a track that is newer than storage for the newest,
and a lost reply for agreement. `overlapping.toml` then breaks `ordering` on some seeds, such as 151.
**This fault is still open.**

Commit d6b4c68 (branch `catchup-query-answers`) removes the guess about the age of storage. A radio that
hears a query states in its next two uplinks in which of 16 subject buckets it holds a newer fix. A position is
shown once every neighbor with 3 dB of margin has answered with a clear bucket.

| `overlapping.toml` | `ordering` | `vanished_entries` | bytes |
|---|---|---|---|
| Current rule, seed 151 | 1 | 1 | 464 |
| Explicit answers, seed 151 | 0 | 2,169 | 493 |
| Explicit answers, seeds 151 to 162 | 0 | 1,190 to 2,860 per seed | 477 to 500 |

Seven fault scenarios fail with it, even with kept storage. On seed 1, typically a fifth to a half of
the neighbors had the bucket of a late position set. The likely causes: all querying radios share the
buckets, so one radio that lags blocks the others, and a mask that does not fit the uplink is widened to all
buckets. An answer probably has to name subjects and versions, which needs more room than an uplink has.

## Slow and full storage

A track that changed during its sync was skipped, so a sync longer than a round showed nothing. The view now
reads the durable version back from storage. A copy in memory would cost a track per subject.

While syncs fail, new reports are shown for the subjects without a stored track. Showing them for all
subjects would let a restart fall back to an older stored position.

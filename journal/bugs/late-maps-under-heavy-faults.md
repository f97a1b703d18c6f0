# Maps and last known positions are late under heavy faults

- **Found by:** The fault search and the fault scenarios (K22, K23 and K26).
- **Symptom:** A map is incomplete after 120 s or does not recover, or a last known position is missing after a restart, with both protocols.
- **Cause:** Repairs and queries compete with reports for an overloaded channel. A radio withholds a stored position until its neighbors have confirmed it, because a late position is better than an older one.
- **Fix:** **Partial.** See [slow rebuilds](slow-rebuild.md) and [`slotted`](slotted-relay-storm.md).
  [Older last known positions](older-last-known-position.md) has the attempts that trade one failure for the other.
- **Test:** `ExpectedFailureRebuildTest`, `ExpectedFailureVanishedTest` and `ExpectedFailureFaultSeedTest`.

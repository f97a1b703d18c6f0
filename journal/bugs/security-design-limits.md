# Positions and flags are open to whoever has the key or reaches a host

- **Found by:** Models that reviewed the design (K16 to K18).
- **Symptom:** Whoever reaches the HTTP port reads all positions and can clear that radio's flag (K16). A stolen radio reads and forges everything (K17).
  A recorded flag frame shows its old flag on a radio that holds no later notice (K18).
- **Cause:** There is no login and no TLS, and all radios share one key. Flag frames must work without GNSS time, so their nonce has none.
- **Fix:** **None, and none was tried.** The first two need new features: credentials for clients, and keys for single radios. A radio without time and storage cannot tell a recording from a first transmission.
  [Security](../../docs/security.md) states each limit.
- **Test:** The expected failures `ExpectedFailureAccessControlTest` and `ExpectedFailureThreatModelTest`. Other tests cover the loopback default, and the checks of `Host` and `Origin`.

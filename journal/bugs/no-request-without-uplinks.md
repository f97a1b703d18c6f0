# A radio that heard only a relay's frames requested nothing

**Found by** a model as tester, as a simulator lead: two radios of a roster of 2,000 had a live share of 0.90.

**Symptom.** The listener's entry for the relay was unknown for 75 s, and later stale for 50 s, although the relay's frames arrived in nearly every cycle.

**Cause.** `Requester::plan_request` sent nothing without a neighbor, and only an uplink of the last two rounds makes one. With a single
neighbor, two lost uplinks in a row so stopped all requests. A large roster's round is 35 s.

**Fix.** A heard relay counts too: `Neighborhood::has_radio_in_range`.

**Test.** `LostUplinksTest`.

**Cost.** None measured. Two radios of a roster of 700 at 30% loss, 12 seeds of 600 s: 1.66% of the entries were not live before, and 0.62% after.
Requests without any heard radio gave 0.38%. That is not used, because a sent query counts as evidence in the catch-up.

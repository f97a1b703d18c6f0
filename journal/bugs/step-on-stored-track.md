# A step applied to a stored track of another chain

Found by a model, in a random search over shared time errors, restarts and storage losses.

**Symptom.** A radio lost its storage under a shared time that was 60 s behind, and reported its times again. A neighbor that booted just
after its own stored time applied the new steps to its stored track, and showed a live fix that the sender never held. That happened in 4 of
1,500 runs with six radios.

**Cause.** A step names its base only by time. Storage, and a track held across a forward clock step, carry a base from one clock to another.

**Fix.** A track is a base only under the clock mapping that received it. Loading it, or any clock step, gives it time error level 1, which
is sent with it. Under one mapping, the times of a subject's frames rise, so a time names one report. An anchor of the same time
without a level restores the base.

**Test.** `TimeReuseTest.NoStepAppliesToAStoredTrackWhoseTimeIsReportedAgain`. The search finds no case in the same 1,500 runs, nor in 2,500 others.

**Cost.** A restarted radio needs an anchor of each subject, also after a short stop. On six seeds, `all-restart.toml` went from 232.5 to 231.2 B
(`slotted`: 225.9 to 230.5 B, and one seed with 5 `rebuild` violations), and `restart-kept.toml` from 233.4 to 237.0 B (199.1 to 197.5 B).
On 20 more seeds with a lead of 5 ms, `all-restart.toml` went from 250.8 to 255.9 B (228.9 to 230.4 B, and one seed with 3 `rebuild` violations).
Fault search seeds 910001 to 910600 fail equally: 2 with the default protocol, and 16 with `slotted`.

**Rejected.** Check bits for the base in each step would multiply its 2.5 bits, and still pass some wrong bases.

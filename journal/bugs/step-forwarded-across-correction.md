# A step from before a time correction was forwarded

Found by a model, as tester (position 3).

**Symptom.** All radios were 18 s ahead, and corrected that at different moments. One that corrected early showed a
truck live, 465 m off with a radius of 193 m.

**Cause.** Only anchors were withheld after a backward step. A logged step kept its wrong time, which lay after the
receiver's own correction.

**Fix.** A backward step empties the step logs and queues in the shared table, so no sender of either protocol can
have one. The radio's own repeated step and anchor have the same check.

**Test.** `TimeReuseTest.StaggeredCorrectionsForwardNoEarlierStep`.

**Cost.** A radio that lacks such a step needs an anchor.

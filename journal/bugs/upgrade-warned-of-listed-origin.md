# An upgrade warned of a missing origin that the state listed

Found by a model, as tester of the operator's tools.

**Symptom.** Each upgrade from 81be83c warned that the state "does not list its origin".

**Cause.** A complete parameter block counted as a torn one, since it is a prefix of itself.

**Fix.** The warning needs a block that lacks some of the values.

**Test.** `ReleasedStateTest.OnlyAStateWithoutItsOriginCausesAWarning`.

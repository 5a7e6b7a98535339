# 2812: a prediction went by the questions before a revision

Status: fixed.

**Found by** a model testing the operator's tools. `classify` exited with 1 and "unknown model" between a revision that added the model and its first answer.

**Cause.** The command and its user go by the questions in force, and a prediction by those of the newest answer, which are the earlier ones for about half an epoch. By reading, a number in a changed unit was also put in the earlier unit's bins then.

**Fix.** In that time a prediction is refused as not converged, if the revision has added its model or changed a unit. One for a named `epoch` goes by that epoch's questions, as before.

**Test.** `TestAPredictionWaitsForTheFirstAnswerWithItsModelAndUnits` in `api` failed before.

**Cost.** Half an epoch without predictions after a change of unit.

# 2116: `ask` said "the whole mesh" on a router that was alone

Status: fixed.

**Found by** a model testing the clients, on a router that had founded a mesh of one. `stats` said ALONE for the same id.

**Cause.** Only the cache of standing answers set `scope.alone` for a whole mesh of one.

**Fix.** A question's answer gets it from the same place, and the page's card says so. It once forgot that after 64 ids: see [2341](2341-small-gaps-in-units-and-alone.md).

The same model saw that `Client.Predict` returned an empty result and no error for a linear model. That is now an error, as is `PredictNumber` for a classifier.

**Tests.** `TestAOneOffAnswerSaysThatItsRouterIsAlone` and `TestEachKindOfModelRefusesTheOtherKindOfPrediction` in `api`.

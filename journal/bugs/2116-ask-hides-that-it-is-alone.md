# 2116: `ask` said "the whole mesh" on a router that was alone

Status: fixed.

**Found by** a model testing the clients, on a router that had founded a mesh of one. `stats` said ALONE for the same id.

**Cause.** Only the cache of standing answers set `scope.alone` for a whole mesh of one.

**Fix.** A question's answer gets it from the same place, and the page's card says so. That place remembers 64 ids, which outlasts the answer at epochs of 30 s or more. After that it goes by the router's present links.

The same model saw that `Client.Predict` returned an empty result and no error for a linear model. That is now an error, as is `PredictNumber` for a classifier.

**Tests.** `TestAOneOffAnswerSaysThatItsRouterIsAlone` and `TestEachKindOfModelRefusesTheOtherKindOfPrediction` in `api`.

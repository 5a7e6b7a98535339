# 2036: an id's answer changed after it was served

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages, on 20 routers that lost 20% of their packets. A follower logged `not_converged` for numbers that the same router then served for that id.

**Cause.** A result of a better grade replaced the first. In 3,010 epochs of the swarm that happened to about 6,000 of 341,000 answers, nearly always 1 to 3 s later.

**Tried.** Serving the first result at once would lose every better one. Sending followers the second breaks the promise of one body. A timer for the wait redrew every run in which it fired, and a node steps often enough without one. The wait first ended E/60 before the next epoch did, when no step is sure to come: two of 6,000 routers in `TestSixtyDoubtsCostNoAnswerAmidLoss` had not served their results by then. The figures below are from before that mend.

**Fix.** A router serves one result for an id. One that misses numbers first waits 30 hops for a better one, or until the last slot of the next epoch begins. A still later one is only passed on to peers.

**Test.** `TestARouterServesOneResultForAnEpochAndWaitsALittleForTheBest` in `mixing`. On real processes, 0 of 1,553 answers changed.

**Cost.** About one answer in eleven of the swarm is incomplete at first, and comes up to 30 hops later, which is 4.5 s at an epoch of 60 s on fast lines. Some tens of the 6,000 better results came too late. Seeds 88000 to 88233 answered 88.1% against 88.6%, with none wrong. Among their meshes of 500 to 1,600 the difference was one id of seed 88210, whose run was redrawn; 24 new seeds of that scenario answered 92.0% against 90.6%, at a median age of 23.0 s against 22.5 s.

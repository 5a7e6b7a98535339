# 156: a router said alone beside a live peer

Status: fixed.

**Found by** a model testing the clients. In a mesh of two, one restarted. The other counted it as joining, said `alone`, and recorded that it had been cut off.

**Cause.** `AnswerOf` took a labeled count of one for solitude.

**Fix.** It also needs `joining` to be 0.

**Test.** `TestEveryInterfaceShowsThatARouterIsAlone` in `internal/api`.

**Cost.** Nothing measurable.

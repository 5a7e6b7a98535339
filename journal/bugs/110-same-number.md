# 110: a second revision replaced a confirmed one of the same number

Status: open, tried.

The case that was found is fixed. A narrower one remains.

**Found by** a model testing the operator's tools, with `POST /v1/revision`.

**Cause.** Among peers the greater digest settles a tie, and the node applied that rule to operators too. Only the command checked the number, in a request of its own.

**Fix.** The node refuses a number that it holds, under the lock that orders its writes. The command's own check is gone.

**Test.** `TestASecondRevisionOfOneNumberIsRefused` in `internal/daemon/durability`.

**What remains.** Two revisions of one number that are submitted to two routers before either has spread are both confirmed, and the mesh keeps one. Refusing that would take agreement across a cut.
`TestOnlyOneOfTwoRoutersConfirmsARevisionOfOneNumber` is expected to fail.

**Cost.** Nothing.

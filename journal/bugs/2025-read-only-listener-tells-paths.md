# 2025: the read-only listener told paths and system errors

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages, with a record that the node might not read.

**Cause.** Three routes passed on the node's error as it was.

**Fix.** Every 500 of that listener has one fixed text. The cause is in the log and in the operator's status.

**Test.** `TestTheReadOnlyListenerTellsNoCauseOfTheNodesOwnFailure` in `api` calls every route.

**Cost.** None.

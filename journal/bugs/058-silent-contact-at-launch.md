# 058: one silent contact keeps a new mesh from answering

Status: open, not tried.

**Found by** a model testing launches ([finding-peers](../finding-peers.md)).

**Rate.** Always, until that contact is up or is taken off the list.

**Cause.** A contact begins a mesh only once it has reached all the others, since two that could not reach each other each said `whole`. A majority would do only if all lists were the same.

**Test.** `TestTwoHubsOfThreeBeginAMesh` in `internal/daemon`, expected to fail.

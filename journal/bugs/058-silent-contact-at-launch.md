# 058: one silent contact keeps a new mesh from answering

Status: open, not tried.

**Found by** a model testing launches ([finding-peers](../finding-peers.md)).

**Rate.** Always, until that contact is up or is taken off the list.

**Cause.** A contact begins a mesh only once it has reached all the others, since two that could not reach each other each said `whole`. A majority would do only if all lists were the same.

**Why it was left.** Two hubs at a launch, with the third down, see just what two wiped hubs see behind a cut. They now refuse in both cases.
Any rule that answers the first, even one that wants a majority and a wait, calls the second `whole` once a few routers have joined. That would widen [38](038-second-mesh.md), a wrong label, to save a refusal that the operator can end.

**Test.** `TestTwoHubsOfThreeBeginAMesh` in `internal/daemon`, expected to fail.

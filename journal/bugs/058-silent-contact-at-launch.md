# 058: one silent contact keeps a new mesh from answering

Status: fixed.

**Fix.** `tidepool found` waits for no contact. See [stated-founding](../stated-founding.md).

**Test.** `TestTwoHubsOfThreeRefuseAndSaySoUntilOneFounds` in `internal/daemon`, on real sockets.

## Before that fix

**Found by** a model testing launches ([finding-peers](../finding-peers.md)).

**Rate.** Always, until that contact is up or is taken off the list.

**Cause.** A contact begins a mesh only once it has reached all the others, since two that could not reach each other each said `whole`. A majority would do only if all lists were the same.

**Why it was left.** Two hubs at a launch, with the third down, see just what two wiped hubs see behind a cut. They now refuse in both cases.
Any rule that answers the first, even one that wants a majority and a wait, calls the second `whole` once a few routers have joined. That would widen [38](038-second-mesh.md), a wrong label, to save a refusal that the operator can end.

**Tried.** With `patches/most-hubs-begin-a-mesh.patch`, a majority of the hubs begins after an epoch. The two then answer, with `whole` and a usual count of 2, though the third may be running the mesh behind a cut. So it was not kept.

**Test.** `TestTwoHubsOfThreeBeginAMesh` in `internal/daemon`, expected to fail.

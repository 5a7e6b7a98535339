# 605: an echo that keeps the hop limit makes a new router found a mesh

Status: fixed.

**Fix.** Hearing itself no longer makes a router a founder. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterWhosePacketsComeBackFoundsOnlyWhenTold` in `internal/daemon`, on real sockets.

## Before that fix

**Found by** the model that mended bug 64, whose remainder it is, and whose file has the attempts.

**Cause.** Such a contact returns just what a gateway's forward returns. Only a second port could tell them apart, and a node uses one. Off Linux hops are not read, so any echo does it.

**Test.** `TestOpenAnEchoThatKeepsTheHopLimitFoundsNoMesh` in `internal/daemon`, expected to fail.

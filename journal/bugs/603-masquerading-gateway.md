# 603: a lone hub behind a masquerading gateway begins no mesh

Status: fixed.

**Fix.** `tidepool found` needs no packet to come back. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterWhosePacketsComeBackFoundsOnlyWhenTold` in `internal/daemon`, on real sockets.

## Before that fix

**Found by** a model testing the fix of bug 64, behind a Linux gateway. `3d43e06` has it too. The hub waits until a second router comes.

**Cause.** Its own probe comes back from the gateway's inner address. A datagram is sealed to the address that was dialed, which is neither end of this one, so it is dropped as misdirected.

**Tried.** A node that had not joined also tried its configured contacts on a datagram of its own (`patches/masquerading-gateway.patch`). That mended it on real processes.
But a gateway that forwards the port whatever the destination turns a joiner's probes back in just the same way. A model testing the fix showed that such a joiner then began a second mesh, and stayed in it. With one contact the two cases look alike, so the fix was undone.

**Test.** `TestOpenALoneHubWhoseGatewayMasqueradesBeginsAMesh` in `internal/daemon`, expected to fail.

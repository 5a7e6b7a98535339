# 603: a lone hub behind a masquerading gateway began no mesh

Status: fixed.

**Found by** a model testing the fix of bug 64, behind a Linux gateway. `3d43e06` has it too. The hub waited until a second router came.

**Cause.** Its own probe came back from the gateway's inner address. A datagram is sealed to the address that was dialed, which was neither end of this one, so it was dropped as misdirected.

**Fix.** A node that has not joined also tries its configured contacts on a datagram of its own. The token of bug 64 must still show that the contact forwards.

**Wrong guess.** The first fix mended the address after the datagram had been opened, which it never was.

**Tests.** `TestALoneHubWhoseGatewayLoopsBackBeginsAMesh` and `TestAContactThatEchoesFoundsNoMesh` in `internal/daemon`. The finder's script passes in its three cases.

**Cost.** Off Linux, where hops are not read, an echo may now come from any address.

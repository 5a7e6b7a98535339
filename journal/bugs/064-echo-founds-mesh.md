# 064: a contact that echoes makes a new router found a mesh of one

Status: fixed.

**Known from** the project's own records. The echo had to come from the router's own port number.

**Cause.** A hub knows its own address by hearing its own probe. A gateway that loops back sends the same bytes from the same address as an echo does.

**Fix.** They differ for a sender on another port: a forward delivers to the node, and an echo to that port. So if its own datagram comes from an address that is not its socket's, the node sends a random token there from a second port. It takes the address for its own once the token has arrived.

**Test.** `TestAContactThatEchoesFoundsNoMesh` and `TestALoneHubWhoseGatewayLoopsBackBeginsAMesh` in `internal/daemon`, on real sockets. A hub behind a Linux gateway that loops back from its public address still begins its mesh.

**On the way.** Believing only local addresses was rejected on paper: a lone hub behind a gateway would wait for a second router.

**Cost.** Such a hub begins one probe later. A contact that forwards everything to the router's port is its address, and still counts as that.

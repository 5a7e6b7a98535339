# 064: a contact that echoes makes a new router found a mesh of one

Status: fixed.

**Fix.** Hearing itself no longer makes a router a founder, so the token and its hop limit are gone. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterWhosePacketsComeBackFoundsOnlyWhenTold` in `internal/daemon`, on real sockets.

## Before that fix

**Known from** the project's own records. The echo had to come from the router's own port number.

**Cause.** A hub knows its own address by hearing its own probe. A gateway that loops back sends the same bytes from the same address as an echo does.

**Fix.** A forward returns the same IP packet, and an echo a new one. So a node that has not joined, and hears itself from an address that is not its socket's, sends a random token there with a hop limit of 16. It takes the address for its own only if the token returns with no more than that. Linux only.

**Test.** `TestAContactThatEchoesFoundsNoMesh` and `TestALoneHubWhoseGatewayLoopsBackBeginsAMesh` in `internal/daemon`, on real sockets. A hub behind a Linux gateway that loops back from its public address still begins its mesh.

**On the way.** The first fix sent the token from a second port, which only a forward turns into the node's. The audit failed it: `--listen` is the only port in use. Believing only local addresses was rejected on paper: a lone hub behind a gateway would wait for a second router.

**Cost.** Such a hub begins one probe later. Behind a relay that makes new packets it waits for a second router. An echo that is built to keep the hop limit still passes for a gateway ([605](605-an-echo-keeps-the-hop-limit.md)).

# 168: a mesh whose contacts were behind port forwards never began

Status: fixed.

**Found by** a model testing the operator's tools. Eight routers all had links and all refused with "not joined" for 20 epochs, and no status said why.

**Cause.** A hub knew a contact for its own address only by hearing its own probe. If the forward did not loop back, that contact stayed silent, and everyone waited for it.

**Fix.** A router that is in no mesh, and whose contact has answered and is in none either, puts that contact's address in its next probe. A hub that is reached at one of its own contacts takes it for itself, whatever port it is forwarded to.
A router that has links and is still in no mesh after three epochs now shows `no_peers`.

**Test.** `TestAHubThatCannotReachItsOwnAddressBeginsAMesh` in `internal/daemon`.

**On the way.** Telling a router which address its packets come from is the usual way, and proves less: a neighbour behind the same gateway can be given the hub's address and port while the hub is down.

**Cost.** One address in some probes, only while a mesh begins. It is part of packet format 5.

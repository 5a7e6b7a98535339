# Finding a gateway that has moved

## The problem

Two homes stayed apart for good after both gateways had changed address ([2381](bugs/2381-homes-lose-each-other-after-a-move.md)). Each knew the other only by ports that a masquerade had opened towards its own old address.
The one port that stays open, the gateway's own, may never be the source of a packet: a router behind the gateway can have taken it.

## The options

| Option | Outcome |
| --- | --- |
| A router tells its links the address at which strangers reached it | Not built. After a move no stranger knows the new one, so there is nothing to tell |
| Try each silent address at the ports of the configured contacts | Not built. It needs no new field, but sends to ports that no member has named, and misses a gateway that listens on another |
| Take the sender's address with its own port for a contact, unproved | Not built. Each router behind a NAT that changes ports would add a dead contact to every table, and silent contacts count as evidence of a cut |
| **Each probe names its sender's port. The receiver tries it, and keeps it if it answers** | Taken. 0 wrong runs of 400, for 7 of 200, and none in 103 moves of real gateways |

Knowing the door is not enough. A table in such a mesh is mostly shut ports, and in one trace the search came to the right one a quarter of an epoch late. So a router that loses a link asks its doors first, and links to one that answers. The two halves were not measured apart.

A mesh of over 640 names no ports. A router that moves there has hundreds of open contacts.

## In the simulator

A move there changes the port and keeps the address. So the port that a process is told that it listens on changes with the move, and all routers of a LAN are told their gateway's. Real routers whose ports differ from their gateway's were not played.

## Cost

With the other mends of the same days, 200 routers on the real day send 799 B/s for 734, and 2,000 send 199 either way. Both answer over 99.9%. Those are eight and four seeds from 250100, at a 48 s epoch.

Loopback addresses have no door, since another port there is a relay's and not a gateway's. See the end of [2381](bugs/2381-homes-lose-each-other-after-a-move.md).

# 326: a hub's 256th router behind NAT was left out

Status: fixed.

**Found by** a model testing the core on real processes: 257 routers that could dial only one hub served 256 as `whole`, and 260 served nothing. Nothing had failed.

**Cause.** The hub ignored beats beyond 255 links. Its budget of 2,400 replies an epoch was spent from about 80 such routers on, since each is always short of a link and keeps probing. So the ignored router asked in vain, and was out by proof. The fix of [bug 4](004-full-hubs.md) had relied on those replies.

**Fix.** A hub takes 4,000 links, twice the records that a mixer takes, so its routers raise doubts long before one is ignored. Each link adds three replies a slot to the budget. With the first change alone, 2 of 4 runs at 2% loss still [overlooked](../overlooked.md) a router.

**Test.** `TestCase/hub-outgrows-255-links`, all of whose seeds were wrong. The finder's script passes on real processes. Simulated, 1,000 routers behind one hub answer every id, and 2,100 none.

The spent budget also made a calm hub of 149 routers report `overloaded`. `TestACalmHubDoesNotSayThatItIsOverloaded` fails without the replies for each link.

**Cost.** The hub answers the probes that it had dropped: such a mesh of 300 sends 141 B/s a router for 95, and all of the difference is the hub's.

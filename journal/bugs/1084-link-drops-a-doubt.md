# 1084: a link passes no doubt on, and a connected router is left out

Status: fixed.

**Found by** a model running 560 new scenarios of homes behind gateways, of up to 24 routers, at `ff95593`: `swarm --max-nodes 24 --epochs 1 --seed 8000000015939`. Seven routers serve an exact count of 7, labeled, where 8 ran and were connected.

**What happened.** Router 0 had changed its address, and found no mixer. It gave its doubt to its two links, 2 and 3, which got 23 copies in all. Router 3 had a receipt from mixer 4. The doubt got no further, and the canvasses did not stop the seal.

**Cause.** Both links had mixer 4, which changed its address just after its receipts. They sent every copy to the old one, and a trace does not show a packet that has no route. A mixer that crashes then would do the same.

**Fix.** A link whose mixer has let a doubt go unnoted for a hop gives the next ones to that mixer's executors too, as the copies that the mixer would have sent, and likewise their withdrawals.
Sending them on over all links, as a router without a mixer does, was not built: it marks them as a stray's, which no result can list.
A link that reaches its mixer only through a carrier may not reach the executors.

**Test.** `TestADoubtGetsPastALinksMixerThatHasMoved` in `internal/protocol/mixing`: all of its 8 seeds were wrong, and none is. With this fix alone the seed above has no wrong answer, and router 3 sends the doubt to the four executors.

An earlier draft, [never measured](../patches/unnoted-relays.patch), had the link take itself for a dead end after four unnoted doubts.

**Cost.** On full machines it probably loses answers: see [1240](1240-doubts-outlast-the-attempts.md).

**A link with a carrier** now also sends such doubts on over its links, as a router without a mixer does. `TestADoubtThatACarriedLinkCannotGetNotedGoesOnOverItsLinks` shows that on one router, and no whole mesh was played. Those doubts count as a stray's, so they cannot be listed.

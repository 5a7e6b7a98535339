# 443: a router that had been asked for echoes counted itself alone

Status: fixed.

**Found by** CI, in `swarm:61`. The fix of [bug 3](003-poor-line-before-the-epoch.md) caused it.

**Cause.** A request for echoes was taken for a packet that comes unasked. But it goes only to a router that has just been heard, so it is a reply, and a router that gets one is not alone.

**Fix.** Every echo counts as a reply.

**Test.** That seed, in the swarm's slice. It was not run on real processes.

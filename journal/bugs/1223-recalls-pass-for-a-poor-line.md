# 1223: probes of contacts behind NAT pass for a poor line, and a joiner is left out

Status: open. It gives a wrong count. [A patch](../patches/1223-recalls-prove-nothing.patch) mends both seeds that show it, but was rejected: `full-hubs`, where 97% are behind NAT, was wrong in 2 of 270 seeds with it and in none without. Two more fault tests failed with it.

**Found by** a model tracing `swarm:8000000501728` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`. `--shrink` leaves one event: 66 routers join 33 in homes, just before an epoch starts. At `2523b47` that history is wrong in 1 of 150 seeds, 23007.

**What happened.** Two joiners behind NAT were linked only with each other for five slots, though members answered them. An exact count lacked both.

**Cause.** Another winner is proof if the router also asked 12 times in vain. `recall` probes up to 12 contacts a slot that it has chosen for being silent, here mostly the same four. Those probes also use up the budget with which the router would have found a link.

| Option | Result |
| --- | --- |
| Recalls are not counted as asks while some contact is not silent | The patch. Both seeds are then right, with fewer answers. Seeds 23200 to 23319 are right with or without it, and answer 71.7%. 281 scenarios of homes answer 78.5% for 78.1%. The bad days among 2,000 and ten real days among 200 are unchanged |
| A router without a settled winner links to a peer that has one | 1 of 150 wrong, as before, and 71.8% answered for 73.3% |
| Leave budget for contacts that answer | Not tried |

**Left by the patch.** The wrong run of the second option, seed 23046, stays wrong with both. That joiner lost its two links, and sent 30 probes in a slot, all to three silent contacts. So other probes than recalls need the same care.

**Test.** `TestOpenProbesOfContactsKnownToBeSilentCountAgainstTheLine` in `sampling`, expected to fail. It shows the cause, and not the count.

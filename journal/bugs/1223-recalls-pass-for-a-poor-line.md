# 1223: probes of contacts behind NAT pass for a poor line, and a joiner is left out

Status: fixed.

**Found by** a model tracing `swarm:8000000501728` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`. `--shrink` leaves one event: 66 routers join 33 in homes, just before an epoch starts. At `2523b47` that history is wrong in 1 of 150 seeds, 23007.

**What happened.** Two joiners behind NAT were linked only with each other for five slots, though members answered them. An exact count lacked both.

**Cause.** Another winner was proof if the router also asked 12 times in vain. `recall` probes up to 12 contacts a slot that it has chosen for being silent, here mostly the same four. Those probes also use up the budget with which the router would have found a link.

| Option | Result |
| --- | --- |
| Recalls are not counted as asks while some contact is not silent | Rejected: `full-hubs` was wrong in 2 of 270 seeds, for none. Both seeds are then right, with fewer answers. Seeds 23200 to 23319 are right with or without it, and answer 71.7%. 281 scenarios of homes answer 78.5% for 78.1%. The bad days among 2,000 and ten real days among 200 are unchanged |
| A router without a settled winner links to a peer that has one | 1 of 150 wrong, as before, and 71.8% answered for 73.3% |
| Leave budget for contacts that answer | Not tried |

The wrong run of the second option, seed 23046, stayed wrong with the first too. That joiner lost its two links, and sent 30 probes in a slot, all to three silent contacts.

**Fix.** The rule is deleted: only a winner in office is proof of another side. For a router alone, [the firm proof](../firm-silence.md) takes 24 asks of routers that have replied before. Those changes redraw the seeds above.

With the rule gone altogether, `family-behind-a-one-way-cut` answered 74% for 97.5%, since five routers that keep each other company had no proof. So it stays under a winner that has marked a one-way cut, which joiners behind NAT have no cause to. That case then answers 93% on its first ten seeds.

**Tests.** `TestProbesInVainMakeNoProofOfAWinnerThatIsNotInOffice` and `TestASilenceIsProofOnlyIfNoLineOutsideABlurWouldShowIt` in `presence`. They replace an expected failure in `sampling`, which asked that recalls go uncounted. They are still counted, but no number of them makes a proof.

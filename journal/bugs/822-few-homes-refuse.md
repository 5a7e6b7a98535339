# 822: routers in homes refuse many ids where few can be dialed from outside

Status: open. It costs answers. The circles that it makes also showed [bug 823](823-joiners-hide-a-circle.md).

**Found by** the homes' swarm, in which 15 of 457 scenarios are short of answers, and 5% of ids are refused for no fault where 3% are allowed.

**How it shows.** Three homes of four routers, of whose gateways only one is open, lose half of the ids without any fault.

**Cause.** With under four public contacts a router takes its neighbours' probes for proof that strangers can reach it, since [the mesh may run on private addresses](../shared-addresses.md). So does one that a hairpin or a kept port lets a checker reach.
It then mixes, and other homes cannot dial it.

**A way out.** Prove an address and not a router: pass on only one at which a second peer has reached the same id.

**Test.** `TestOpenMissingAnswer/822-few-homes` in `internal/lab/sim`, expected to fail.

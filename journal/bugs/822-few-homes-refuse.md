# 822: routers in homes refuse many ids where few can be dialed from outside

Status: open, but rarer. It costs answers. The circles that it makes also showed [bug 823](823-joiners-hide-a-circle.md).

**Found by** the homes' swarm, in which 15 of 457 scenarios are short of answers, and 5% of ids are refused for no fault where 3% are allowed.

**How it shows.** Three homes of four routers, of whose gateways only one is open, lose half of the ids without any fault.

**Cause.** With under four public contacts a router takes its neighbours' probes for proof that strangers can reach it, since [the mesh may run on private addresses](../shared-addresses.md). So does one that a hairpin or a kept port lets a checker reach.
It then mixes, and other homes cannot dial it.

**Partly fixed.** Once the mesh has a count, one public contact is enough if the router's private contacts are few and at most half of its side. Three homes then answer 84% for 49% on 40 seeds, and two homes whose gateways move 75% for 51%, with a third and a fifth fewer bytes.
Those figures are from before the limit of eight routers to a home, which these homes are under. The limit keeps a private mesh with one public hub, and many routers behind a second NAT, from relying on that hub alone.
Homes that mixed apart from the start never got a first count, and so never answered. After two epochs without one, a router therefore goes by the routers that it has heard of. On 80 new seeds that took the mean from 88% to 92%, and the worst seed from 0% to 61%. What is still refused was not traced.

[2800](2800-the-only-open-router-takes-no-turn.md) was one cause. Since its fix, 95% are answered.

**A way out.** Prove an address and not a router: pass on only one at which a second peer has reached the same id.

**Test.** `TestOpenMissingAnswer/822-few-homes` in `internal/lab/sim`, expected to fail.

**On real gateways** a model testing the core found that launch too, as 2461: 4 of 15 new meshes of three homes gave no answer in 11 to 16 epochs. With the fix all 12 launches answered, by their fourth id. Eleven served 82 to 100% of the ids, and one 64%, which fails the finder's floor of 80%.

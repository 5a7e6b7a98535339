# 1380: a router behind NAT that no contact answers is left out

Status: fixed, in the simulator's account of sides, as an [independent reading](../third-reading.md#rulings) ruled. The count was right. What is left: that ruling would also excuse a protocol that passes on too few addresses.

**Found by** a model checking [the mends for sick machines](../sick-machines.md), with them: `swarm --max-nodes 100 --epochs 1 --seed 3401794`. 64 answers lack router 48, and say `partition`.

**What is known.** That router joins behind NAT amid 75% loss, and is paused for 2.6 epochs while most of the mesh dies. From then on it gets no packet. After four beats it sends only probes, so no rule about doubts comes into it.
One of those that it probes is alive, but behind NAT too. If it knows nobody that it can dial, it is a side of its own, and the checker is at fault.

`05dba31` is right on this seed. Of 30 seeds of the same scenario, 3401817 is wrong before and after, as `inconsistent`.

**Cause.** Routers that know no address of each other are separate sides. But the simulator took each packet to tell all that its sender knew, so one reply had told router 48 of everyone.

**Fix.** A router behind NAT now learns only its senders, and the addresses whose bytes were in their messages. Open routers and meshes with homes are as before.
With only that change, the seed has no wrong answer at `bbc1cd31`. It still fails as `slow_recovery` there, since router 48 does not answer for itself. Seed 3401817 was not played again.

**Tests.** `TestARouterBehindNATKnowsOnlyTheAddressesThatItWasSent` in `sim`. `TestEachRoutersBookHasAllOfItsContacts` makes sure that no address which a router really has is left out.

Router 48's own missing answer is that of a joiner amid loss, which refuses by design. [2306](2306-a-joiner-drops-the-last-address.md) has the addresses that joiners used to drop.

What is left is [the limit of bug 12](012-only-dead-contacts.md#the-limit), whose expected failure also plays this case.

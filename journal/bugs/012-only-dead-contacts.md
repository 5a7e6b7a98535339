# 012: a router that restarts with only dead contacts counts only itself

Status: fixed. What is left is [a limit](#the-limit): routers that lack each other's addresses count as separate sides.

**Found by** a model tracing the swarm ([finding peers](../finding-peers.md)).

**Cause.** The router had heard of a joiner, but its disk had not. Behind NAT nobody can call it.

| Tried | Wrong, of 200 seeds of `only-dead-contacts` | |
| --- | --- | --- |
| Nothing | 74 | |
| A new contact is offered to the disk at once while there are at most 16, not E/4 later | 15 | Kept. The budget of writes is the same |
| That, and such a write may dig as deep as a count's | 9 | Rejected: it takes the writes that keep the label right |
| A restarted router never counts itself alone | 0, for 10 on new seeds | Rejected. Without the joiners the router sees just the same and is a true last survivor: it then answered 0% for 100% |

On real processes, a router killed 0.7 s after another had joined still counted only itself, with the change as without. That run was not traced.
What is left is a crash before the news or the write, or a spent budget. The router then knows no address of the others, and its answer says `partition`.

**Test.** `TestHowOftenAFewRoutersCountWrongly` allows no wrong seed of 200.

**Seen again** at `1ec73af`, in `swarm:7373300234`: a router behind NAT restarted after most of its mesh had died, and no packet reached it afterwards.

It was also the one wrong scenario of 3,522 with dates from seed 1500005000000, though no date plays a part in it (`swarm:1500005003002`). All 27 routers, nine in ten behind NAT, lost power within six seconds of three joining, and came back in a cut. The router that counted only itself had never exchanged a packet with the joiner on its side, and none of its 17 contacts replied. The shrunk scenario is wrong in 6 of 100 seeds, the same ones as at `53b04de`.

**The rest** was 7 of 200 seeds, in which the router had known the address for seconds. A short list was written only once two answers had the same count. And it was offered only when it outgrew its most so far, which had once included the router's own address. Without either rule none of 1,500 seeds is wrong; without only the first, as many as before.
A router that never heard of the others is a side of its own.

A joiner now also keeps the news and hints that it used to drop. [2306](2306-a-joiner-drops-the-last-address.md) has that, and the test of what is left.

## The limit

A router R behind NAT is away. Others join, and all that R knew fail before it is back. R could dial the new ones, but nobody is left to name them, and they cannot call R.
In a second history nobody joined, and R is the last survivor, which must answer for itself. R gets no packet in either. In a third R never comes back, and the new ones get the same packets as in the first.
So no protocol gives one count in the first without refusing for ever in the other two. Passing addresses on sooner cannot help a router that is away, and for one that is there the failures need only come within one packet's time.

`TestOpenRoutersThatLackEachOthersAddressesAreAllCounted` in `mixing` is expected to fail, with a restart and with a pause.

A second model has read that argument, and accepts it.

# 731: a site whose direct paths failed one way was left out

Status: fixed. What is left: such a mesh refuses most ids.

**Found by** a model testing the core, on real processes, in 43 of 139 trials. Ten of 28 routers hear the rest, but can send to them only by way of a gateway. An exact 17 or 18 was served, often by all 28.

**Cause.** An offer crossed one way, and brought the core's token into the site. If that was the lowest, both circles bore one name, and the canvass showed nothing. The finder had guessed at doubts sent over dead links.

**Fix.** The offerer asks five times what became of its offer. A mixer on a sound line that gets all five knows that it is not heard, and speaks for strays. Fewer queries, or a lossy line, would let plain loss refuse a count that has fallen.

In the simulator, wrong runs on new seeds fell from 22 of 160 to 2. The finder's script had 1 wrong trial in 22, for 19 in 57. There each group answered for itself, as in [730](730-large-site-left-out.md); it was not traced. The rest is [732](732-one-way-site-amid-loss.md).

**Test.** `TestASiteThatStillHearsTheRestIsNotLeftOut` in `internal/protocol/mixing`, of whose 24 seeds 3 were wrong.

**Cost.** Measured only together with [607](607-last-path-is-found-late.md). Such a mesh answers as few ids as before: 5% if the gateway reaches two of the core, and 36% if all.

**Expected failure** for the refusals: `TestOpenGroupsThatMeetThroughOneRouterAreAnswered/731` in `mixing`. [1641](1641-site-of-ten-silences-a-thousand.md) has an attempt.

# 808: a hub that was added behind a balancer founded a second mesh

Status: fixed. What is left is a limit: a hub behind an anycast contact needs `--join`.

**Found by** a model testing homes behind NAT. Six routers said `whole` beside two, with no cut between them.

**Cause.** The balancer gave the hub's flow to the hub itself, which took that for a launch.

**Fix.** It only joins. It leaves that contact alone for 35 s, and then for twice as long each time, so that the balancer forgets the flow. See [stated-founding](../stated-founding.md).

**Test.** `TestASeedThatLeadsBackIsLeftAloneAndThenTriedAgain` in `internal/protocol/sampling`. The finder's script passes on real processes: all eight were `whole` 45 s after the hub started.

**Cost.** Until then the hub and those that reach only it refuse. Under anycast the contact always leads back, so the hub needs a member's address by `--join`, as its status says.

**The limit.** Under anycast the hub hears only itself, as does a first router whose mesh has not begun, and it has no other address to try. `TestOpenAHubBehindAnAnycastContactJoins` is expected to fail.

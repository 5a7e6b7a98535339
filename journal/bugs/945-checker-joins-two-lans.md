# 945: the checker took routers behind two gateways for one side

Status: fixed.

**Found by** a model running the swarm: `swarm:8000000098449`, which blamed the flood too.

**Cause.** After their only go-between had moved, each could have heard of the other. But neither has a port that a stranger can dial.

**Fix.** The checker takes them for separate sides, as the promises do. The seed still has a wrong `joining` later, which is not traced.

**Test.** `TestRoutersBehindTwoGatewaysCannotCallEachOther`.

# 1022: the checker took a stranger for company behind a cut

Status: fixed, in the checker. The answers were right.

**Found by** a model tracing `swarm:8000000504272` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

**What happened.** Router 2, behind NAT, was cut off from 1.56 to 3.37. Router 27 started behind the same cut at 2.33 with an empty disk, and no packet passed between them until 3.47. Router 2 then served the mesh's answer for 2.5 to 3.5 with `covers_this_router: false`.

**Cause.** Routers that know no address of each other are separate sides, and the simulator recorded that as a cut from 2.33. `cutOffWith` wanted that cut to cover all of the time that bears on the epoch, which begins before the joiner existed.

`swarm:1500000517568` is the same, though it read as a wrong count since all clocks were a day behind. No packet ever reached the joiner, whose only contact was behind NAT. There the router that came back was the later to start.

**Fix.** That time begins no earlier than the later of the two starts, since "a spell is timed from the process's start at the earliest", and no later than the epoch.

**Test.** `TestWhoWasCutOffWithARouterThatIsBack`. Its twin with a joiner in reach is still convicted.

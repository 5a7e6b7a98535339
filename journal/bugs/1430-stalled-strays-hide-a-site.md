# 1430: stalled strays hide the routers behind them

Status: fixed. What the first fix left went with bridges, but was never traced, so it may only have been redrawn.

**Found by** a model [reading the changes](../third-reading.md), in the [mend for sick machines](../sick-machines.md).

**Cause.** A router that has stalled is in a blur, so it was let off its doubt. But the doubt of one that finds no mixer also stands for those behind it. In a site of six behind one path, of which five had stalled, the sixth was left out in 10 of 400 runs (seeds from 37300).

**Fix.** A router without a full family owes its doubt though it has stalled. That leaves 1 of those 400, about the rate of [730](730-large-site-left-out.md) without stalls.

| Cheaper mends that failed | Wrong runs |
| --- | --- |
| It only counts as a stray, and sends nothing | 7 of 400 |
| It owes a doubt only if it has been given one | 6 of 400 |
| Only if most of its contacts are silent too | 5 of 320 |

It now owes that doubt only after [six rounds of its search](../stalled-strays.md).

**The rest.** With five of the six paused E/4 or E/20 before each end, `7dd1ba56` left the gateway out in 5 of 800 runs (seeds from 43100). With [bridges](../bridges-on-links.md) and the other mends since, none did, before or after the mend of [1620](1620-bridge-silences-a-shrunken-mesh.md).
Runs with any answer fell from 170 to 112. The five were not traced.

**Tests.** `TestAStalledRouterGivesADoubtOnlyIfItHasNoFullFamily` and `TestTheGatewayOfAStalledSiteIsNotLeftOut`.

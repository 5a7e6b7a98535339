# 2303: results that neither count nor doubt a connected router

Status: open, not traced.

**Found by** the simulator's list of [overlooked routers](../overlooked.md).

In each run a refusal or a wide bound kept the answer right. Earlier leads of this kind, such as 365 and 369, proved to be wrong counts.

- The real day at 100,000, seeds 3 to 5 ([bug 1](001-wrong-swarm-scenarios.md)).
- 4 of 150 seeds of the homes of [823](823-joiners-hide-a-circle.md).
- 2 of 20 seeds of `full-machines`.
- `swarm:8000003000095` and `swarm:8000003100119`.

All were on earlier protocols. A change redraws every seed, so each scenario needs some 200 new ones before it can be called gone.

**Test.** None: such a run does not fail ([2325](2325-overlooked-routers-fail-no-run.md)).

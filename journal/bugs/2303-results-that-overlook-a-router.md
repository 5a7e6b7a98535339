# 2303: results that neither count nor doubt a connected router

Status: fixed in the smaller runs, where each overlooked router has been traced. Open for the real day at 100,000, which was not played again.

**Found by** the simulator's list of [overlooked routers](../overlooked.md).

In each run a refusal or a wide bound kept the answer right. Earlier leads of this kind, such as 365 and 369, proved to be wrong counts.

- The real day at 100,000, seeds 3 to 5 ([bug 1](001-wrong-swarm-scenarios.md)).
- 4 of 150 seeds of the homes of [823](823-joiners-hide-a-circle.md).
- 2 of 20 seeds of `full-machines`.
- `swarm:8000003000095` and `swarm:8000003100119`.

All were on earlier protocols. Played again on 200 seeds from 5500000 each, the two swarm scenarios overlook nobody. 823's homes were not found by name. `open-routers-pause` overlooks a router in one seed, and in one of its test's 16 after a redraw. 405 new scenarios of the swarm, of up to 100 routers, overlook none.

**Cause, in both seeds.** A router behind NAT asked in vain while all that it could dial were paused. Such probes are no proof where few can be dialed, but each judge told that from its own links. A mixer with few links, or one whose hidden links had just left it, took the mesh for an open one.

**Fix.** The mixers average how many more of their links are behind NAT than are not, and the candidate carries the sign.

**What failed.** A vote of the mixers. It mended the first seed, but in the second only 45% voted so, with 95% of the routers behind NAT: one hub held 272 hidden links, and most mixers under six.

**Cost.** About three bytes in each swap. Where most are behind NAT, a fall voids more silences, so more blackouts are doubted then.

**Tests.** `TestAJudgeWithOpenLinksKnowsThatFewCanBeDialed` in `mixing`. Any run that overlooks a router [now fails](2325-overlooked-routers-fail-no-run.md).

What is open has no expected failure: no smaller history is known to show it, and a day of 100,000 is too large for a test.

**Played again** with no overlooked router: 20 seeds of `full-machines`, 188 scenarios of homes from 8000000500000, 200 seeds of the real day at 100 routers, and 150 of `swarm:8000000022143`.
One of 100 seeds of `swarm:3401794` overlooked a joiner, which is [2721](2721-a-joiner-drops-the-mixers-it-met.md).

# 2381: two homes lose each other after a gateway's move

Status: fixed. It gave a wrong count, against promises 1 and 3.

**Found by** rerunning the case of [2032](2032-a-canvass-misses-a-moved-mixer.md) on real processes: in one of 44 moves, each home of six counted 6 in the next id. That run was not traced. In simulation 6 of 200 runs of seven moves are wrong, and three were traced.

Two further runs on each build, of four meshes for 280 s, show it at `b1624841` too. On both, the homes can stay apart for every later id: 4 of 8 meshes did at `b1624841`, and 6 of 8 at `ad3d4eff`, in about 133 moves on each. That is too few to tell whether it has become worse.

**What happens.** Both gateways have had new addresses, so the configured contacts are stale. After the next move no packet crosses, for a quarter of an epoch in one seed and to the end of the trace in two. That passes for a cut.

**Cause.** A gateway masquerades its own packets too, so the other home knows it mostly by ports that are open only towards the old address. In the seed whose probes were logged, the mover tried dozens of those, and the gateway's own port was first tried a quarter of an epoch later.

**Fix.** A probe names the port that its sender listens on, and whoever sees it come from another tries that one: the gateway's [door](../doors.md). A router that loses a link asks its doors first.

| | Before | After |
| --- | --- | --- |
| Simulated runs of seven moves that are wrong | 7 of 200 | 0 of 400 |
| Real gateways that keep ports | 6 of 8 meshes stayed apart | 0 wrong ids in 67 moves of four meshes |
| Real gateways that draw ports | Not run | 0 in 36 moves of three |

**Cost.** Three or four bytes on each probe in a mesh of up to 640, and at most one more probe a slot. A move in a pass still costs that id about one time in three.

**What it needs.** The gateway must be open at the port that some router of its home listens on, and that router must run this release. Two homes that both move before any probe has crossed know no address of each other.

**Tests.** `TestHomesWhoseGatewaysMoveInTurnAreCountedTogether` in `sim`, and `doors_test.go` in `sampling`.

**A fault of that fix.** The demo's relay is on the same loopback address as its nodes, so they found each other's doors and `cut` no longer cut anything. `TestCuttingTheMeshAndHealingIt` and `TestRecordedPacketsAreWorthless` caught it. A loopback address now has no door (`TestARelayOnLoopbackIsNotBypassed`). A relay on a node's other addresses can still be bypassed.

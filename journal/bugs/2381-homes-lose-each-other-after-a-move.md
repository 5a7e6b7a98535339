# 2381: two homes lose each other after a gateway's move

Status: open, traced, no fix tried. It gives a wrong count, against promises 1 and 3.

**Found by** rerunning the case of [2032](2032-a-canvass-misses-a-moved-mixer.md) on real processes: in one of 44 moves, each home of six counted 6 in the next id. That run was not traced. In simulation 6 of 200 runs of seven moves are wrong, and three were traced.

Two further runs on each build, of four meshes for 280 s, show it at `b1624841` too. On both, the homes can stay apart for every later id: 4 of 8 meshes did at `b1624841`, and 6 of 8 at `ad3d4eff`, in about 133 moves on each. That is too few to tell whether it has become worse.

**What happens.** Both gateways have had new addresses, so the configured contacts are stale. After the next move no packet crosses, for a quarter of an epoch in one seed and to the end of the trace in two. That passes for a cut.

**Cause.** A gateway masquerades its own packets too, so the other home knows it mostly by ports that are open only towards the old address. In the seed whose probes were logged, the mover tried dozens of those, and the gateway's own port was first tried a quarter of an epoch later.

**Left to try.** A router that strangers can reach could tell its links the address at which they did. Or a search could try each silent public address at the mesh's usual port; the simulator cannot judge that, since its routers move by changing their ports.

**Test.** `TestOpenWrongAnswer/2381-gateways-move-in-turn` in `sim` is expected to fail.

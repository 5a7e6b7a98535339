# 2642: with half of the routers on a busy core, exact counts lack some

Status: open, not tried. It is a form of [920](920-three-left-out-in-a-starved-reboot-wave.md), and the blur for pauses allows it.

**Found by** a model testing the last fixes, on real processes. Twelve of 24 routers shared a core with bursts of busy loops, at a 6 s epoch. The others served exact counts of 15 to 23, in 9 ids of 36. `9c515681` did so in 8 of 27, and a run without the loops in none of 28.

**Cause,** by reading. The share that has stalled is taken among those that mix. Starved routers do not get to mix, so the healthy half sees under a fifth.

**Test.** None of its own. `TestOpenRunningRoutersAreCounted/920` has one stalled router.

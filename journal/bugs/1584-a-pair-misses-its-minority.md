# 1584: a pair that keeps its link is left out of a minority's count

Status: fixed. It was a wrong answer. [1680](1680-a-majority-leaves-out-a-late-pair.md) is what remains.

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), in one of ten new seeds of the storm with 6,000 routers: `load/storm.json` with `machine:27-29` cut off, and `--epoch 48s --epochs 2 --seed 44507`.
The minority serves a count of 597 for the epoch from 1 to 2, where 599 ran and were connected.

**What the trace shows.** The cut at 0.34 leaves routers 3238 and 5188 linked only with each other. Five routers of their side answer their probes by 0.67, but none becomes a link.
From then until 1.0 they send 19 probes in all, none to their own side. Their first beats from it come after 1.08, so the epoch's history begins with three slots apart.

**Three causes.**

1. No link was made to another winner's router behind a queue. That is bug 1681.
2. The searches got hardly a turn. Both routers were backed off, and at the end of each slot from the sixth to the eleventh `Spare` was false. They were sending up to 40 doubts a slot, which go before a search. This is unchanged.
3. The judge took their own winner for proof of a cut. A fall of over half voids three such slots, but queues spread this fall of nine tenths over four slots, of which the largest showed 41%.

The same happens on stalling machines (`testdata/open/full-machines.json` with 4,000 routers, `turn` 32, two stalls of 300 ms a minute, `machine:18-19` cut off at 0.1, seed 45407, at `00d46788`).
There the fall showed, but three routers were apart for four slots of the history, and were overlooked.

**Fix.** A side that has lost over half of its last count, and over 24 routers, doubts any router that was apart as the history began, unless it slept or was dark.
Sides of under a quarter of a mesh of up to 640 already did so, for dark ones too.

**Cost.** Two doubts among 599 withhold the minority's answer for that id. The first form went by the usual size, and so cost the largest of three minorities both ids of their heal.

**Dropped.** Only deleting the limit of 640 mends both runs. But a large minority would then doubt every blackout at a history's start, and sides of 200 and 290 in 660 would stay wrong.

**Tests.** `TestAMinorityDoubtsAPairThatFindsItLate` counted 64 of 66 and 33 of 35 before. `TestAMinorityCountsAPairThatFindsItSoon` shows that the side still answers.

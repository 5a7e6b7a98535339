# 287: a late joiner's turn at mixing cost a young mesh an id

Status: fixed.

**Found by** the model that fixed [144](144-late-line-withholds-answers.md). In a mesh's second pass, a joiner whose line had come up late cost eight others the id in 5 of 400 seeds.

**Cause.** Before a first count only one router in 32 has a turn. If that was the joiner, the others heard of it and did not volunteer, and a third of such passes failed. Why they do was not traced.

**Fix.** Where not all mix, a router whose first reply came late, and during the epoch, skips its turn and volunteers last.

**Test.** The case "few mix" of `TestAJoinerWhoseLineComesUpLateCostsNoAnswer` in `internal/protocol/mixing` makes the joiner's turn due. Before, 13 of 40 seeds lost the id, and now none of 1,200. It was not played on real processes.

**On the way.** It was first put down to volunteering, but holding that back alone changed nothing. Skipping the turn alone left 1 of 400.

**Cost.** Such a router misses up to two turns. Not measured otherwise.

# 2320: an upgrade splits the mesh, or skips newer guards

Status: open. What the earlier program does cannot be changed.

**Found by** a model that listed what the project's own records admit.

Each release up to `b1624841` has a packet format of its own, so old and new routers form two sides until all are upgraded.

Later releases share format 6, and an earlier one ignores the fields that it does not know. So while a mesh has both, it can give the wrong answers of the earlier one, as in [1453](1453-go-between-without-a-roster.md) and [2143](2143-old-mixers-values-struck.md). By reading, mixers of `b1624841` also take a bridge's group for another circle, and may refuse.

Its routers also forget a running question when mesh time leaps. With five of ten real processes on it, a `--for` then had one answer in 16 ids, which rightly said that it missed five. The command named each id without one, and exited with 0.
Ten of `b1624841` lose the question altogether, and ten of this release miss four ids.

**Test.** None. These faults are in the earlier program, so no change to this one would end an expected failure. The audit plays an upgrade from it.

# 623: the checker took a router for new to a fall that had cost the side that very router

Status: fixed.

**Found by** a model running the swarm, in `swarm:8383001722`. Eleven dwindled to six, one of which had joined meanwhile. It rebooted, so the count was 5 for two ids. Once it was back and new routers had made up the number, `whole` was convicted.

**Cause.** The label was right: the side held half before that reboot, and again after it. The checker dated the fall to under half from the recent most, which was four epochs older.

**Fix.** Routers that came while the side still held half are not new to that fall.

**Test.** `TestARouterThatCameBeforeASlowFallToUnderHalfIsNotNewToIt` in `internal/lab/check`. If that router stays away, `whole` is still convicted.

**Cost.** None.

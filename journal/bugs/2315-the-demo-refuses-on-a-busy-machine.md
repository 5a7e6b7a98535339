# 2315: the demo refuses ids on a busy machine

Status: open, not traced.

**Found by** a model [trying the README](../last-check.md#at-6bc4af18).

Beside another mesh and two tests on two cores, the demo refused 6 of 39 ids, all running. Alone it answered 19 of 19. Once it refused its third id, just as it was interrupted.

**Test.** None.

# 2315: the demo refuses ids on a busy machine

Status: counted under [44](044-refusals-on-a-busy-machine.md), the refusals of a busy machine. It was not traced by itself.

**Found by** a model [trying the README](../last-check.md#at-6bc4af18).

Beside another mesh and two tests on two cores, the demo refused 6 of 39 ids, all running. Alone it answered 19 of 19. Once it refused its third id, just as it was interrupted.

**Test.** None.

# 4016: a router in a reboot loop counted under its old firmware

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** The feeder first wrote five minutes after a start, to spare the flash of just such a router.

**Fix.** `firmware` and `model` are set as soon as the node listens, if they differ from the record. The numbers still wait.

Setting them at every boot was simpler, but a field with a `max_age` would then be written 360 times a day in a loop of four minutes.

**Test.** `TestARouterInARebootLoopCountsUnderItsNewFirmwareAndWritesItOnce`.

# 113: a full log pipe stopped all saving, and SIGTERM hung

Status: fixed.

**Found by** a model testing a mesh in the field's conditions, with a log whose reader had stalled.

**Cause.** The task that saves also wrote the log, and a stop waited for that task without limit.

**Fix.** Log lines go through a queue of 256. Beyond that they are dropped, and the log says how many once it has caught up. The same mistake lay in wait with a disk that hangs:

- A stop waits 4 s for the last writes, and 1 s for the log. The goodbye never waited.
- A change that has waited 10 s behind another is refused, and changes are taken in order of arrival.
- A write that has lasted 10 s shows as `disk_write`, and another task logs problems.

SIGHUP, which ended the node as a crash does, is now a polite leave, unless it was ignored at the start as under `nohup`.

**Test.** `TestAStalledLogHoldsUpNothing`, `TestAHungDiskIsReportedAndHoldsUpNeitherARefusalNorAStop` and `TestAHangupIsAPoliteStop` in `internal/daemon/durability`; `internal/logqueue`.

**On the way.** The first version ended with an error when it gave up on the disk. Printing that would hang if the log is on the same disk.

**Cost.** A kill can lose the last lines logged.

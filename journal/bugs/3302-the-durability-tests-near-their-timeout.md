# 3302: the durability tests near their timeout

Status: fixed.

**Found by** a run of CI on a slow machine, where `internal/daemon/durability` took 981 s of its 20 minutes.

| Cause | Fix |
| --- | --- |
| Every sync went to the machine's disk, though the faulty disk alone says what lasts | The faulty disk answers a sync itself |
| The kernel asks the test about each of a start's hundreds of opens and reads, and woke another core for the question and for the answer | `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` keeps both on one core |
| Only two tests ran side by side, and only by operation, of which the longest has 650 cases. Others played up to 300 cases in a row, some with a wait of a second each | They share out single cases, still over a sixth of the cores |

With the first two, `TestTheSpareNeverBringsBackAReplacedValue` took 3.4 s for 5.2 and 5.6 s, each with its build, on four shared cores.
The package now takes 328 s and 790 CPU seconds on those, six cases at a time, in one run. The profile is flat.

Two set-ups depended on chance. Both were found by reading, and neither was seen to fail.

- Ports come round again after 6,000 starts, so a contact that was meant to be silent could be another case's router. Such contacts now have a range of their own.
- `TestARouterIsCountedWithItsOwnRecordOnceItCanReadIt` needed the hub's first answer within the 10 s after which the record's spare stands in. The spare is now unreadable too.

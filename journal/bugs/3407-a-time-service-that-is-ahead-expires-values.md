# 3407: a time service that was ahead for a moment expired every value for good

Status: fixed. The fix of [3350](3350-set-back-after-a-power-cut-of-all.md) caused it, and no release had it.

**Found by** a model that tried to break the last fixes. After a power cut of all, a time service was a day ahead for 12 s. Four values that were 47 s old, with a `max_age` of 30 minutes, stayed missing.

**Cause.** Any confirmed time raised the presumed time off, and nothing lowered that.

| Option | Outcome |
| --- | --- |
| Presume nothing from a time service | Two histories of 3350's test then serve an expired value |
| **Keep an expiry that only a time service showed apart, and let its next word take that back** | Taken |

**Test.** "So is a time service that is put right", in `TestNoSetBackMakesAValueYoungerAfterAPowerCutOfAll`. The finder's script passes on real processes.

**Cost.** A value that had expired by the boot counts again if a time service then confirms a time that is too early. A lead that is shorter than the value has left still stays, as 3350 says.

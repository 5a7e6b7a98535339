# 2100: a router with a slow upload was counted with an old record

Status: fixed. It gave a wrong mean, against promises 1 and 3.

**Found by** a model testing the core, on real processes behind a relay: an upload that takes E/33, a record confirmed E/27 before the end, and an exact mean of 10 for 25, in 4 of 4 writes.

**Cause.** A round trip does not show which way is slow. The router took its first vote whole, which put it half a round trip ahead, and later slow votes abstain. It then fixed its record before the blur began.

| Option | Outcome |
| --- | --- |
| Take the earliest time that the first vote allows | Not built. Every slow line would be late for its slots |
| Hold back the write's reply | Not built. It covers only the record |
| **Fix the record no sooner than the blur's start by the earliest time that the votes allow** | Taken. It needs no right clock. On a line that is as slow both ways, the invitation comes later still |
| **Keep the wall clock if the first vote allows it** | Taken as well, so that a right clock gives no error in either direction. See [2118](2118-slow-line-crashes-after-the-blur.md) |

**Cost.** On 16 new seeds each, with and without the later fixing: `ten-slow-and-lossy` answers 99.75% and 99.97%, which is one id, and `turn-1-on-shared-machines` at 400 routers 96.2% in both.

**Test.** `TestARouterWithASlowUploadIsCountedWithTheRecordThatItHeldAtTheEnd` in `mixing`. The finder's script passes.

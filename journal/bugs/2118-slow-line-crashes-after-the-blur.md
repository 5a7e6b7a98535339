# 2118: a router on a slow, lossy line crashes just after the blur, and is left out

Status: open, tried once. It gives a wrong count, against promises 1 and 3.

**Found by** a model testing the core, on real processes behind a relay. The router's download takes 0.029 E and it loses 29% each way, which is no blur. It is killed 0.037 to 0.052 E after the end.
The others served an exact 9 for 10 in 8 of 624 such crashes, and in none of 438 with the kill at E/4.

**Cause,** by reading. Its invitation comes only at the epoch's end, so it has time for one or two copies of its record. Its early doubt is one copy to each of two mixers, and none if the line seems lossy. If those are lost, its mixer has only its reservation, as of a router that crashed in time.

It takes a router that does not yet know its line to be lossy, as after a restart: in simulation 4 of 600 runs are wrong if the loss has just begun, and none of 1,000 if it is old.

**Tried.** Its first vote had also put its time 0.015 E behind, which [2100](2100-slow-upload-counts-an-old-record.md) mends where the wall clock is right. Then 2 of 360 crashes were wrong, which is no clear gain. One of the two still had that error, and one did not.

**Left to try.** A dozen copies of the early doubt from such a line. Each that stands costs a small mesh its answer, so its withdrawal must be as sure.

**Test.** `TestOpenARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut` in `mixing` is expected to fail.

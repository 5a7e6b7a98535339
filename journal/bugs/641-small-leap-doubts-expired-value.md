# 641: a leap of seconds made a long-expired value unsure
Status: fixed.

**Found by** a model testing the fix of [420](420-stale-time-misjudges-ages.md), which caused it. A value had expired while its router was off. All clocks were later corrected by 3 s, and its field was refused.

**Cause.** Any leap ahead from a date's run lowered the least age to the proved one.

**Fix.** Replies carry the leap's size, and the age is lowered by no more.

**Test.** `TestALeapDoubtsAnAgeOnlyByItsSize`. The reproduction passes on real processes.

**Cost.** About 3 bytes in a full reply, after a leap ahead.

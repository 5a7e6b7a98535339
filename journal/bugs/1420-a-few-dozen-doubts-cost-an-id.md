# 1420: a few dozen doubts cost a large mesh its answer

Status: fixed up to 96 doubts, in 2,000 bytes, and open beyond. The fix has not run on real machines.

**Found by** a run on 300 real machines. After a cut of a tenth, the majority of 54,000 lost its second and third ids only to the same 25 routers in doubt.
At most 12 doubts were listed, and only 9 or 10 of the reference mesh. Each further one was a term of its share of its region, and terms add up whatever their region.

**Fix.** [A long list](../long-list.md).

**Tests.** `TestMoreDoubtsThanADatagramHoldsCostNoAnswer` and `TestSixtyDoubtsCostNoAnswerAmidLoss` in `internal/protocol/mixing`.

`TestOpenMoreDoubtsThanAListHoldsCostNoAnswer` there is expected to fail: with 1.1% in doubt, 6,000 routers answer and 12,000 do not.

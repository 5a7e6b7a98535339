# 140: a wide record on a lossy line was left out

Status: fixed.

**Found by** a model testing the guards. Three of ten routers filled 1,150 fields, on lines that complete 27% of their round trips. 17 of 20 answers lacked some of them.

**Cause.** A hand-in was granted 60 packets, and each copy of this record took about 20. The copies used up the router's budget, and its doubts were then withheld too. Besides, 32 copies shared among five receivers are too few once every fragment must reach the same one.

**Fix.** Each copy and each doubt is paid for by its size. A record in fragments is sent two or three times for each copy, on a lossy line or after two rounds without a receipt, unless there are queues. A withdrawal holds only the name.

**Test.** `TestAWideRecordGetsOverALossyLine` in `internal/protocol/mixing`: 7 of its 10 ids were wrong, and now all are answered and right. The case passes on real processes.

**Not built.** Charging the budget by the message would have been less code, but the budget is there to bound bytes. Asking for single fragments would save most of the repeats, and needs a round trip that such a line seldom completes.

**Cost.** None for a record of one datagram. A wide one on a lossy line may send 96 copies in a pass.

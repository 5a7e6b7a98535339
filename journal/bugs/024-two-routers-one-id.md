# 024: two running routers that draw the same id count as one

Status: an assumption, by chance alone.

**Found by** a model calculating ([platform-check](../platform-check.md)).

**Rate.** 4 in 10 million among 4 million routers, until either restarts. Given one id, two of eight made the count 7 in the first seed.

**Cause.** A mixer counts each id once, and ids have 64 bits.

**By reading,** names are compared only within one family of mixers, which the two share in about one pass in 60,000. That is some 1 in 10¹¹ an epoch, where the bound may fail by chance once in a million.
Longer ids would only lower that. Telling the two apart by address would count a router twice that moves during a pass.

**Tried.** A router hands in one record, so a mixer that gets another under the same name can doubt it (`patches/twins-are-doubted.patch`). That took the wrong seeds among eight from 23 of 40 to 5, which were not traced.
It was not kept: twins with equal records would still count as one, and twins that both mix share a rank, which no mixer sees.

**Test.** `TestOpenRoutersThatDrawOneIDAreBothCounted` in `internal/lab/sim`, expected to fail.

## An independent reading

A model that wrote none of this agrees that no fix is possible. Disks may be cloned and addresses shared, so only chance tells two processes apart, and any number of random bits can be equal.
The id has 64 from the system's generator, anew at each start. Among n routers some pair is equal with a chance of n²/2⁶⁵, which is the 4 in ten million above. The test must force the ids, and says nothing of a rate.

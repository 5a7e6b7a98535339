# 502: the bound can fail if a record's only holders fail amid heavy loss

Status: open, not tried.

**Found by** a model measuring what the fixes of [19](019-two-executors-lag.md) and [20](020-only-three-executors-hold.md) left ([bound-holes](../bound-holes.md)).

**Rate.** The histories of each bug gave a wrong seal in 1 of 100 seeds at 20% loss, and in none at 2%. They aim their faults, which the bound's assumptions exclude.

**Cause.** Not traced. Both fixes rest on a few packets that nobody acknowledges.

**Test.** `TestOpenTheOnlyHoldersOfARecordFailAmidHeavyLoss` in `internal/protocol/mixing`, expected to fail. It drops just those packets:
a search with 20% of random loss found no wrong seal in 200 s.

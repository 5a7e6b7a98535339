# 3470: `/v1/losses` listed one outage twice, a leap apart

Status: fixed. [3471](3471-two-outages-around-a-missed-leap.md) is what remains.

**Found by** a model that tested the API on real processes. A region fell, two routers stopped, the region returned, the clocks were set by an hour, and the two started. Then 3 to 8 of 14 routers listed the outage at both dates.

**Cause.** A leap moves open losses and leaves past ones. A router that had missed the end moved its copy. That no longer overlapped its peers', so a merge kept both, and peers took both.

**Fix** (`MovedFrom` in `history/loss.go`). A loss keeps its former date until an answer shows that it has outlasted the leap. If it has not, it gives way to a peer's past loss of that region which began within one id of that date.
Two outages of a region begin at least two ids apart. Counts are not compared, since two outages can have the same. While the router is still asking, it tells no peer of such a copy.

**Tests.** `TestAnOutageThatEndedBeforeAMissedLeapIsListedOnce` in `history` failed before. `TestAnOutageThatEndedAroundAMissedLeapIsNotTakenForAnother` keeps two alike outages apart. The finder's script gives 0 of 14, for a leap forward and one back.

**Cost.** The saved history gains one optional time for such a loss, which earlier releases ignore. A peer learns of that loss only once the router has stopped asking. No packet format changes, and nothing changes without a leap.

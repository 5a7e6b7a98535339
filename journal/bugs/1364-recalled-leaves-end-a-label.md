# 1364: a recalled memory's leaves ended a label for one id

Status: fixed.

**Found by** a model playing [dense histories of words](../words-by-counts.md).

**What happened.** Two of seven left politely, and were among the first to boot after an outage. A later disk then came, which still awaited them. Five of seven said `whole`.

**Cause.** The two had said that they were back to the memory that gave way. They learned only from that answer that they had to say it again.

**Fix.** A labeled side that recalls a memory with leaves new to it keeps its label for that id.

**Cost.** If those routers are truly away, `whole` comes E/2 later, within the promised 2E.

**Test.** `TestARecalledMemorysLeavesEndNoLabelBeforeTheirRoutersCanAnswer` in `scope`.

# 162: a restarted router blamed a region that had only shrunk

Status: fixed.

**Found by** a model testing the page in a browser. After the history was saved, two routers left east and two joined south. In a later outage of west, a restarted router also listed east.

**Cause.** A saved answer with the usual total was trusted for each region.

**Fix.** A fall that was not seen is listed only if it exceeds what other regions have gained. The rest is `unplaced`.

**Test.** `TestARestartBlamesNoRegionThatMayOnlyHaveShrunkSinceTheSave` in `internal/history`.

**Cost.** A small true loss may go without a region.

# 351: failed scrapes in a cut raised the region alert for healthy regions

Status: fixed.

**Found by** a model testing the clients. Each side's scrapes failed for six seconds, the smaller's first. The released rules do the same.

**Cause.** With one side scraped, the fix of [319](319-crash-delays-region-alert.md) saw no cut.

**Fix.** It compares with the counts of the last two minutes.

**Test.** A case of `monitoring/alerts_test.yml`.

**Cost.** Nothing measurable.

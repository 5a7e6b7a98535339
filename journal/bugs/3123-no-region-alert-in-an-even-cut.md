# 3123: an even cut between regions raised no `TidepoolRegionDrop`

Status: fixed.

**Found by** a model testing the clients, as a lead. `promtool` showed it: north and south, six routers each and both scraped, are cut apart, and neither drops.

**Cause.** Both sides were the largest, and each region got the most that either counted.

**Fix.** It gets the least, so both regions alert. That holds for sides whose bounds overlap too.

**Test.** "each half of an even cut between two regions has lost the other" in `monitoring/alerts_test.yml`.

# 268: a dead scraped node delayed the region alert

Status: fixed. Open: a second outage that takes a scraped node alerts two minutes late.

**Found by** a model testing the fixes of the clients. A region failed with a scraped node in it. The alert came after 120 s, where the released rules took 4 s.

**Cause.** The fix of bugs 39 and 173 held the dead node's count from before the outage.

**Fix.** The longer holds apply only to a count that was itself labeled `partition`.

**Test.** A case of `monitoring/alerts_test.yml`.

**On the way.** A second outage that takes a scraped node while the label is on is still reported two minutes late.

**Cost.** Nothing measurable.

`TestOpenAnOutageThatTakesAScrapedNodeAlertsAtOnce` in `monitoring` is the expected failure for the late alert.

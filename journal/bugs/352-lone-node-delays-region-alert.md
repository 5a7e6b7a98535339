# 352: a lone scraped router delayed the region alert by two minutes

Status: fixed. Open: an outage of over half that takes a scraped node alerts two minutes late.

**Found by** a model testing the clients. The released rules took 8 s.

**Cause.** It counted as a side, so a dead node's count was held.

**Tried.** I took a lone node for no side, and undid that. A model testing the fixes let it gain three peers while the larger side's node was down, and the critical alert fired for healthy regions. A late alert is the lesser harm.

**Fix.** The node exports `tidepool_answer_minority`, which replaces three recording rules that guessed the largest side. A majority's figures are used at once.
Ignoring every minority would be simpler still, but an outage of over half leaves only minorities, and would raise no region's alert. So one speaks once no majority's node is scraped.

**Test.** Two cases in `monitoring/alerts_test.yml`.

**Cost.** An outage of over half that takes a scraped node alerts two minutes late, since that node may be a majority's, restarting.

`TestOpenAnOutageThatTakesAScrapedNodeAlertsAtOnce` in `monitoring` is the expected failure for the late alert.

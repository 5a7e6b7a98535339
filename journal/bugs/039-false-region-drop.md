# 039: a false region alert when the larger side refused for long

Status: fixed. Open: the alert is late while a scraped node refuses.

**Found by** a model reviewing the alerts. In a cut, `TidepoolRegionDrop` named the larger side's regions once that side had refused for two minutes, which with a long epoch is one id.

**Cause.** The hold was a fixed time.

**Fix.** A refusing node's last count holds for eight epochs, measured between the ends of answers, so that Prometheus's clock plays no part. For 6 hours it still silences a side of under half.

**Test.** `TestNoSmallerSideSpeaksWhileTheLargerRefuses` in `monitoring`.

**On the way.** A full hold for 6 hours would let one stuck node hide a true outage for that long. After eight epochs a side of half or more therefore speaks, as the largest that has figures.

**Cost.** A true drop is reported up to eight epochs later if a scraped node refuses throughout.

`TestOpenAnOutageThatTakesAScrapedNodeAlertsAtOnce` in `monitoring` is the expected failure for the late alert.

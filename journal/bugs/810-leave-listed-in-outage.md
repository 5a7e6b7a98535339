# 810: a polite leave was listed as part of a later outage

Status: fixed.

**Found by** a model testing as an operator. Of 40 routers in 8 regions one left, and 1.2 epochs later a region was killed. Both regions had the label's time, and `stats` said that routers had joined elsewhere.

**Cause.** Each region was compared with its best of two epochs and given the label's time. The surplus over the label's number was taken for joins.

**Fix.** [No cause is inferred](../losses-without-causes.md). A fall has the two answers between which it came, and a slight one counts only from answers that had no more than the usual count.

**Test.** Its case in `TestLosses`. On 40 real processes 612102d shows it, and the fix lists only the killed region.

**Cost.** None.

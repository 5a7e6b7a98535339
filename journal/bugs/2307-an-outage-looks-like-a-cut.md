# 2307: an outage gets the label of a cut

Status: a limit.

**Found by** a model that listed what the project's own records admit.

With no cut at all, a mesh of 10 says `partition` in 31% of an ordinary day's epochs, and one of 25 in 12%. Every departure of that day is a crash.

**Why no protocol can mend it.** Take one history in which some routers crash, and another in which they are cut off at the same moment. The rest get the same packets in both, and must be labeled in the second. Only [the thresholds](../label-two-reasons.md), and how soon a loss fades, are a choice.

**Test.** `TestOpenAMeshThatNoCutHasSplitIsWhole` in `labeltest` is expected to fail.

# 037: no label for a fall of 2% that straddles epochs

Status: open, tried.

**Known from** the project's own records. Counts of 1,000, 991, 989 and 980 can hide one.

**Cause.** The side sees a count every E/2, and nothing between.

**Tried.** A threshold of 1% would catch that example. It was built and run on one real day of 250 routers, which was too little to tell its cost, and taken out: it leaves no room for a count's error above the 1% that must not be labeled. Nor is it a cure. Counts of 100, 99, 98 and 97 may be three routers within E, which must be labeled, or a slow loss.

**Test.** `TestAFallThatStraddlesEpochsIsLabeled` in `internal/protocol/scope` is expected to fail.

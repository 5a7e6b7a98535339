# 052: three routers, one with a fast clock, refuse calm ids

Status: open, not tried.

**Found by** a model playing `clock-fast-few-left` under new seeds ([last-causes](../last-causes.md)).

**Rate.** The mean of 100 seeds is 77%, against a floor of 80%, and the least 59%. None is wrong.

**Cause.** Not traced.

**Test.** `TestOpenMissingAnswer/52-` in `internal/lab/sim`, expected to fail.

# 197: routers that returned with unset clocks dragged sound ones to 1970
Status: fixed.

**Found by** a model testing the core of 3d43e06, in 13 of 20 outages of 9 routers among 30.

**Cause.** Probes go first to those who return, so they filled the samples, and their median ruled though no clock backed it.

**Fix.** That of [120](120-minority-of-fast-clocks.md), unchanged.

**Test.** `TestRoutersThatReturnFrom1970DragNobodyThere`. The reproduction passes on real processes.

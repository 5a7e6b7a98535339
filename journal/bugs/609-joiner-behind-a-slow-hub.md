# 609: `joining` misses a router behind a slow and lossy hub

Status: open, not tried.

**Found by** the model that mended [608](608-a-reservation-passed-for-company.md), in 1 of 10,000 seeds of that case, with its fix as without. All three routers said that none was joining, where one was.

**Cause.** Not traced.

**Test.** `TestOpenAJoinerBehindASlowHubIsSaidToBeJoining` in `internal/lab/sim`, expected to fail.

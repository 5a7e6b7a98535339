# 2326: convictions that were answered by asking less

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

- Bugs 3, 13, 37, 61, 69, 286, 300 and 420, and parts of 1 and 730, were closed by [changing the promises](../limits-in-the-checker.md).
- Bugs 403, 621 to 623, 1021, 1022, 1080 to 1082, 1220, 1365, 1370 and 1380 were closed by changing the checker.

Independent readings accepted most of these. But the change for 1380 [would also excuse](../fourth-reading.md#tests-and-the-checker) a protocol that told routers behind NAT too few addresses.

**Test.** None. This is a doubt about rulings, and no run breaks the promises as they now stand. The limits among them have expected failures of their own.

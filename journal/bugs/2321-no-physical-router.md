# 2321: nothing has run on a physical router

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

The packages have not run on a physical router, a released OpenWrt image or raw flash. The dashboard's queries are tested, but nobody has opened it.

**Test.** None.

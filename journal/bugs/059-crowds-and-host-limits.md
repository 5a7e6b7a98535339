# 059: a crowd of joiners, or a limit of the host, costs answers

Status: open, not tried.

**Found by** a model checking the platform ([platform-check](../platform-check.md)).

**Rate.** When 600 join 20 at once, and each handles 200 packets a second, none of the next four ids is answered, in 3 of 3 seeds.

**Cause.** All newcomers ask the same few routers.

**Test.** `TestOpenMissingAnswer/59-` in `internal/lab/sim`, expected to fail. Small socket buffers, a full connection table, mixed address families and a side with no open port have none here.

# 3380: a polite leaver that came back from behind a cut labeled a whole side

Status: fixed. It erred toward `partition` for one id, and the numbers were right.

**Found by** the model that traced history 2562540 of [2343](2343-a-partition-that-looks-right-is-convicted.md).

**How it showed.** One of seven routers was stopped politely, and started again behind a cut. When that healed, the six said `partition` for one id. The promises say that a smaller side that returns never labels one that was whole without it.

**Cause.** A router's word that it is back goes in with its record, and so only if it is counted. But a mixer put its own into the pass whatever became of its record. The leave was then no longer taken off, though the count still lacked the router.

**Fix** (`mixing/recall.go`). A mixer that does not hold its own record leaves that word out. If its executors count it, they have it from its hand-in.

**Test.** `TestALeaverThatComesBackFromBehindACutLabelsNoWholeSide` in `labeltest` failed before. With the heal at any moment, 38 of 40 seeds had the label before, and none after.
In 300 drawn histories of this kind, most with a crash near the return, the checker convicted no label before or after. It was not run on real processes.

**Cost.** None.

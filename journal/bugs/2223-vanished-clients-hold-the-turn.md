# 2223: each vanished client held up writes for 2 s

Status: fixed.

**Found by** a model reading the code.

**Cause.** A client was probed within its turn, so the waits added up.

**Fix.** A write takes its place first, and all are probed at once.

**Test.** `TestClientsThatHaveVanishedHoldUpAWriteTogetherAndNotInTurn` in `api`: ten of them held a write for 9.8 s, and now for under 2 s.

**Cost.** None.

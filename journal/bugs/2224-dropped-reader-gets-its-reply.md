# 2224: a dropped reader could keep its reply, and a test failed now and then

Status: fixed.

**Found by** the model that fixed 2020, by repeating the tests on busy cores.

**Cause.** The gate closes a connection from another goroutine. Until that ran, the handler went on sending a body that was no longer charged.

**Fix.** The handler stops at its next piece.

**Test.** `TestUnreadRepliesAreBoundedAndSharedOnesCountOnce` in `api`, unchanged. With six copies on two cores it failed in 36 of 800 runs before the fix of 2020, in 58 after it, and now in none.

**Cost.** None.

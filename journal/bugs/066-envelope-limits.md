# 066: the envelope's fixed limits drop good packets

Status: open, not tried.

**Found by** a model testing the packet format ([packet-format](../packet-format.md)).

**Rate.** Once stale packets from many addresses have used up a contact's replies, a joiner with a wrong clock gets none. The replay filter first took a new packet for a repeat after some 26,000 in half an epoch. A process that has sent 2³² packets to strangers sends no more.

**Cause.** Each limit bounds memory or replies, or keeps a nonce from repeating.

**Test.** The three in `internal/envelope/open_test.go`, expected to fail.

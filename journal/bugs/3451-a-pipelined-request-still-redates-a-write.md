# 3451: a pipelined request still made a write undo a later one

Status: fixed.

**Found by** a model testing the fixes of the API and `ask`, on real processes. A write lay unread behind a long poll, in the listener's queue or in a paused node. Another was confirmed, and a request came behind the first. Both got 200, and the record kept the first value.

**Cause.** The fix of 3414 took it that both writes had lain unread together. It also missed what followed a write if a read ended just where that did, and took a blank line within chunks for the end of a request, which gave needless 408s.

**Fix.** A write that something follows may be as old as the last moment at which its connection had nothing unread, or was opened. It gets 408 if another to the same thing is dated after that, unless only one segment has come since. Bytes that a read leaves in the kernel count as following, and chunks are followed by their sizes.

**Test.** `TestAWriteThatLaterBytesMayHaveRedatedUndoesNoLaterOne` in `api`. On real processes the tester's cases show in 0 of 21.

**Cost.** A client that pipelines can get 408 for a write that did come last, if another wrote while its connection was idle. Each read of a request takes two or three more system calls.

# 3301: a stall ends the wait for a port

Status: fixed.

**Found by** a model that read the tests for what a stall of the machine would do to them. It was not seen on real processes.

**Cause.** `Leave` waits for up to a second until a child that the program is starting has given up its copy of the node's sockets. A stall of the whole machine used up that second though the child had not run either, so the next `Start` could find its port taken.

**Fix.** Only the node's own waits count.

**Test.** `TestAStallUsesUpNoneOfTheWaitForAPort`.

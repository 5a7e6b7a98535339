# 3450: the retry of `ask` undid a confirmed stop

Status: fixed.

**Found by** a model testing the fixes of the API and `ask`, on real processes. The reply to `ask --for 1h` was lost, and the operator stopped the question from the list. 20 s later it ran again under a new id.

**Cause.** The first fix of 3413 gave the text again, and a node starts a stopped text anew.

**Fix.** The retry is gone.

**Test.** `TestAQuestionWhoseReplyIsLostIsSaidToBeRunningAndNotGivenAgain` in `cli`. The tester's case no longer shows on real processes.

**Cost.** 3413 is open again for a lost reply.

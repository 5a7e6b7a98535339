# 3413: a lost reply left a question running, with no id to stop it by

Status: open for a lost reply, fixed for Ctrl-C.

**Found by** a model testing the clients, as a lead. If the reply to `POST /v1/asks` was lost, or Ctrl-C came first, `ask --for 24h` exited with 4 and the question ran on. Repeating the command, as it advised, signed a second one.

**Cause.** The command learns the id only from that reply.

**Fix.** After Ctrl-C the command waits for the reply, and then stops the question. If the reply is lost, it says that the question may be running, and how to find and stop it.

**What failed.** Giving the text once more undid another's stop (3450). The list does not say which signed text a question came from, so a search of it could follow or stop another's.

**Test.** `TestOpenAQuestionWhoseReplyIsLostIsFollowedOrStopped` in `cli` is the expected failure.

**Cost.** With a node that hangs, Ctrl-C takes up to 20 s.

**Cost of the fix for Ctrl-C.** If its router does not answer, `ask` sits out the first signal for up to 20 s, in silence. A second signal ends it.

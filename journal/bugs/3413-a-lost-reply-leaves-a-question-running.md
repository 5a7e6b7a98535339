# 3413: a lost reply left a question running, with no id to stop it by

Status: fixed.

**Found by** a model testing the clients, as a lead. If the reply to `POST /v1/asks` was lost, or Ctrl-C came first, `ask --for 24h` exited with 4 and the question ran on. Repeating the command, as it advised, signed a second one.

**Cause.** The command learns the id only from that reply.

**Fix.** It gives the same text once more, which returns the id of a question that is running, and then follows or stops it as usual. If that fails too, it says that the question may be running, and how to find and stop it.

**Test.** `TestAQuestionWhoseReplyIsLostIsFollowedOrElseSaidToBeRunning` in `cli`. It was also seen on real processes, behind a proxy that drops the reply.

**Cost.** With a node that hangs, the command fails up to 20 s later.

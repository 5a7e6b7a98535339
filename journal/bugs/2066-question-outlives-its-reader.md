# 2066: `ask --for` died with its pipe, and its question ran on

Status: fixed.

**Found by** a model reading the changes. Four commands whose output was closed, as by an interrupted `ssh`, took the mesh's four places for a day.

**Cause.** SIGPIPE ended the process, and the command stopped its question only after a signal that it handled.

**Fix.** It ignores SIGPIPE, and stops the question whenever it ends first. If that fails too it prints the command that will. A command that is killed outright still leaves its question running.

**Test.** `TestAQuestionEndsWhenItsReaderHasGone` in `cmd/tidepool`.

**Cost.** Nothing.

# 3100: an open outage was dated in 2084 after two leaps of unset clocks

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. A region was lost, all lost power and booted with unset clocks, and mesh time leapt twice: between two times of 1970 or to a stale time, and then to the true one. Every router dated the loss 57 years ahead.

| Cause | Fix |
| --- | --- |
| A leap moved a saved time if that lay after the new start of the process, as every true date does in 1970. Once moved, it counted as one of the present clock's | It moves only if it also lay before the old start. Only then can that clock have given it |
| Clocks that start from one time at each boot give each run of mesh time the same name, so saved times could pass for the present run's. Found by reading | They do only if the saved history ends before this process began |

**Tests.** `TestAnOutageKeepsItsTrueDateThroughAnyBootsAndLeaps` plays 500 random histories of boots, restarts and leaps. It and `TestARunThatOnlyHasTheSavedOnesNameMovesNoDate` in `internal/history` fail without the fixes. The finder's two scripts pass.

**Cost.** None.

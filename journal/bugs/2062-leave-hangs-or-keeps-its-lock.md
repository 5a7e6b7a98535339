# 2062: `Leave` hung with the disk, or returned with the folder locked

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages, and a model checking earlier reports. A hung disk kept `Leave` and `StatsAfter` waiting for ever. In a program that starts others, the next `Start` found the folder in use.

**Cause.** The limit of 4 s was only in the command, and the ports were closed after the last writes. A child process has a copy of each descriptor until its exec.

**Fix.** Calls and the ports end with the goodbye. `Leave` gives `ErrDiskHangs` after 4 s. The folder then stays locked until the disk answers, or the hung write could undo one of the next node's. The store unlocks before it closes, and the node waits until each port can be bound.

**Test.** `TestLeaveGivesUpOnAHungDiskWhoseFolderStaysLockedUntilItAnswers` and `TestLeaveFreesTheFolderAndThePortsOfAProgramThatStartsOthers` in `node`.

**Cost.** None.

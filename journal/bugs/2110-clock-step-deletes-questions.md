# 2110: setting the clocks deleted questions and their answers

Status: fixed. What is left: a member with a changed program can run a signed question again, which the promises do not cover.

**Found by** a model testing the clients. A step back made `ask --for` fail with "knows no question". A step forward ended it with exit code 0, and one of an hour deleted answers that were seconds old.

**Cause.** A run was a range of absolute ids, and was dropped when that lay in the future or long past.

**Fix.** A leap moves every run by the passes that it skipped or undid. The first id as signed stays in the run's id and on the wire, so the packet format is unchanged, and a router that restarts after the leap takes the run by its last id.

**Test.** `TestALeapOfMeshTimeNeitherEndsNorRevivesNorForgetsAQuestion` in `agenda`, from E/8 to 57 years.

**Cost.** A router can no longer tell from the dates that a link's question is too old, so a member who changes the program can run a once signed question again. Routers that leap at different moments may end a run an id or two early.

**Why that stays.** A question is asked on a side whose clocks are a week slow, and that side then takes the mesh's time. Or a member sends a question of last week, with its last id moved by a week. The other routers get the same packets, and their own time has not leapt in either.
Asking for a leap of their own would leave the first question without their replies. A member with a changed program can forge any result anyway.

`TestOpenAMemberCannotRunLastWeeksQuestionAgain` in `agenda` is expected to fail.

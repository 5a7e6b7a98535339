# 626: a forced word at a lone router forgives a cut that comes just after it

Status: open, not tried.

**Found by** a model testing the fix of bug 620 on real processes, in 4 of 4 runs. A router whose line was down answered alone, and got a forced `accept-losses`. Four of 11 were cut off 0.1 epochs later, and its line came back on their side. They said `whole`. `3d43e06` has it too. A cut 0.4 epochs after the word was labeled.

**Cause,** by reading. The word has a count of 1 and the date of the others' last answer, so it replaces their memory. Nothing in it says which side's answer it was about. The same once showed in 10 runs with a router that had just rebooted.

**Test.** `TestALoneAnswersWordCoversNoCutThatComesBeforeItsLineIsBack` in `internal/protocol/labeltest` is expected to fail.

# 3431: a polite stop after a small step back of the clocks counts as a crash

Status: open. The label errs toward `partition`, for as long as after a crash, and the numbers are right.

**Found by** the model that traced [3430](3430-polite-restart-after-the-clocks-were-set-back.md), in simulation and then on real processes. The clocks of five routers went back by 2.2 epochs, and one was stopped politely 1.7 epochs later. The four went on saying `partition`.
In simulation it took a step of 1.2 to 2.2 epochs, and a stop within a span of at most 0.6 epochs. Of 52 pairs of step and moment near those, 8 had it.

**Cause.** Mesh time has come round to the last answer's id again. `dateOf` then takes that id and the earlier ones for the past, and gives them their old dates. But the next answer gets a new date if its id is a repeat.
The goodbye so seems to lie before the last answer, and comes off no size. [2402](2402-polite-stop-after-the-clocks-were-set-back.md) mended only the time before that id comes round.

**Tried.** `dateOf` gave the new date while the last answer was from before the leap. That mended 6 of the 8, and broke 5 others, in which the repeated ids were refused and the old dates went on.
The right date depends on which id is answered next, and the leaver cannot know that. A goodbye could say that its dates are ids, for the mixers to convert. That was not built.

**Test.** `TestAPoliteStopWhileIdsRepeatKeepsTheMeshWhole` in `labeltest` is expected to fail.

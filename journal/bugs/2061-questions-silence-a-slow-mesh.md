# 2061: three questions silenced a mesh on slow lines

Status: fixed at 256 kbit/s but for a rare id. What is left is [2260](2260-questions-cost-an-id-on-very-slow-lines.md).

**Found by** a model checking earlier reports. Three ordinary questions cost 40 routers on 256 kbit/s lines five or six of seven standing answers.

**Cause.** A half with them takes about 180 ms of such a line. A long offer counted as failed only after a hop and a half, and the hop grew with the very queues that the offers made. So the mixing took 11 s, and the roll call then had a long hop and no time for a second attempt.
Each query for a slow offer brought the whole reply again. Slow mixers got heirs, and all their lines were bequeathed at once, with the questions in them.

**Fix.** [Four changes](../questions-give-way.md), which act only on halves that the questions have made longer by a datagram.

**Test.** `TestQuestionsGiveWayOnSlowUplinks` in `mixing`, which lost 7 ids of 10 before. The simulator has no line rates, so it has its own.

**Cost.** Where questions cost the standing answer, they are now mostly refused. Elsewhere 118 of 120 were answered within 2E both before and after (`loss-10`, `cut-heal` and `real-day` at 48 routers, two seeds each), and up to 3.6 s later on average at a loss of 10%.

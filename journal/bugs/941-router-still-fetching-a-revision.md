# 941: a router that was still fetching a revision was left out

Status: fixed with ties, in the simulator.

**Found by** a model running the swarm: `swarm:2000000050175`.

**Cause.** A long revision came E/4 before the end, and a line that lost 50% had not got all of it. Its doubt answered the earlier questions, so no mixer kept it.

**Fix.** Such a doubt stops the pass, if the questions changed in the epoch's last E/2. So a router that can never get a revision may cost one id, and only at such short notice. One that lags for over E/2 is still taken to ask other questions.

**Test.** `TestARouterThatIsStillFetchingARevisionIsNotLeftOut`.

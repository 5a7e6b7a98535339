# 1701: on slow machines an election can still start a storm

Status: open.

**Found by** the model that mended [1583](1583-an-election-runs-into-the-hand-in.md), which has the causes and what was tried.

With 200 routers on cores of 4,800 packets a second, one election in 12 still costs an id, and three times the calm packets, if a tenth has just been cut off. That is seed 52010, whose election takes 19 beats a router, for 8. It was not traced.

**Test.** `open/close-election.json` is an expected failure.

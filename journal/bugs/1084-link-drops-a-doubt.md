# 1084: a link passes no doubt on, and a connected router is left out

Status: open. It gives a wrong count.

**Found by** a model running 560 new scenarios of homes behind gateways, of up to 24 routers, at `ff95593`: `swarm --max-nodes 24 --epochs 1 --seed 8000000015939`. Seven routers serve an exact count of 7, labeled, where 8 ran and were connected.

**What happened.** Router 0 had changed its address, and found no mixer. It gave its doubt to its two links, 2 and 3, which got 23 copies in all. Router 3 had a receipt from mixer 4. Neither sent the doubt to anyone, and the canvasses did not stop the seal.

**Cause.** Not yet known.

**Test.** None yet. Any change to the protocol redraws the seed.

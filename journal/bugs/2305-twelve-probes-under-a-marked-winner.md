# 2305: twelve lost probes pass for proof under a marked winner

Status: open, not tried. No run has shown it.

**Found by** a model [reading the changes](../third-reading.md#from-1ed1e2ab-to-844114ad).

Since `f0b4bc4a`, a router in company under a winner that has marked a one-way cut is out after 12 probes in vain. The worst line outside a blur loses 12 running once in nine. Among under 64 routers, loss alone can set that mark. The router would then be missing from an exact count, against promises 1 and 3.

100 simulated runs on lines that lose 57% showed no harm.

**Test.** None.

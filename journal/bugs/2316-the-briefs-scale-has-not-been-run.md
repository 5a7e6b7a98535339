# 2316: the brief's scale has not been run

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

The brief's rig has up to 1,000 machines, standing in for 4 million routers. [The largest run](../../docs/rig.md#results) had 300, and this protocol has not been simulated above 100,000. The one run at 4 million, of `03d0fd6`, had two answers with a wrong usual count.

**Test.** None.

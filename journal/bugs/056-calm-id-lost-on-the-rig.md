# 056: a calm id was lost on 100 machines

Status: open, not tried.

**Found by** a model running the rig ([rig](../rig.md)).

**Rate.** Once, at `c1ee506`.

**Cause.** Not traced. It may have been mended since.

**Test.** None. The rig was not available, and the run cannot be replayed.

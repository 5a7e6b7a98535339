# 605: an echo that keeps the hop limit makes a new router found a mesh

Status: open, tried.

**Found by** the model that mended bug 64, whose remainder it is, and whose file has the attempts.

**Cause.** Such a contact returns just what a gateway's forward returns. Only a second port could tell them apart, and a node uses one. Off Linux hops are not read, so any echo does it.

**Test.** `TestOpenAnEchoThatKeepsTheHopLimitFoundsNoMesh` in `internal/daemon`, expected to fail.

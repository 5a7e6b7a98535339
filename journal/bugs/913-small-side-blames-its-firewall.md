# 913: open routers were told to open their port

Status: fixed.

**Found by** a model testing the operator's tools. Two routers that were cut off from a small mesh showed `dial_out_only`, as at 612102d. So did routers that waited for `tidepool found`.

**Cause.** Only a stranger can prove a port open. Among routers that are all links there is none, and that was excused only while they were the whole mesh.

**Fix.** The status names the problem only if the last count exceeds the router and its links. Who mixes is unchanged.

**Test.** `TestTwoRoutersOfALargerMeshBlameNoFirewall`.

**Cost.** A router behind NAT is not told so while it is on such a side.

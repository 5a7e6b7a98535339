# 1200: a router behind NAT counts only itself in a mesh of three or four

Status: open, not traced. The checker may be at fault.

**Found by** a model playing `checker-address-change` under 500 new seeds from 21000, at `035e955`. Two of six routers leave, and two get new addresses. In seeds 21430 and 21483 a router behind NAT, one of those that moved, then serves a count of 1, and the checker takes it for connected.
[The firm proof](../firm-silence.md) changes neither seed.

**Test.** None yet.

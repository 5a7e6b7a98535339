# 2319: dead neighbours fill a small send buffer

Status: open, tried.

**Found by** a model [checking the platform](../platform-check.md).

Datagrams that wait for ARP fill the socket's buffer. The node asks for 1 MiB, which mends it. With the 208 KiB that a small `wmem_max` allows, and 400 dead neighbours as contacts, 1,837 of 4,447 sends failed at a short epoch. None failed at 48 s.

**Test.** `TestOpenDeadNeighboursLeaveRoomInASmallSendBuffer` in `internal/daemon` is expected to fail.

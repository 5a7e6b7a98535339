# 3360: a heal floods a large mesh with a late canvass

Status: fixed in a mesh of over 640. A smaller one still sends it on.

**Found by** the model that extended the fix of [732](732-one-way-site-amid-loss.md), whose redraw turned `TestTroubleDoesNotMultiply/storm-1` red. It was seen only in the simulator.

**How it showed.** In the half epoch of a heal, each of the majority's 1,800 routers sent 89 packets, where 43 are calm, and the machines' queues overflowed. Seed 336001 sent 75 before that change.

**Cause.** The minority's pass was still running when the cut healed, and its canvass crossed the new links. The majority had served that id long before, so none of its mixers replied. Each router then sent the canvass on to all of its links, three times.

**Fix** (`onward.go`). In a large mesh, a router that was covered and whose side has answered does not send on another side's canvass for that id. Its own side's mixers would ignore it anyway.

**Cost.** None seen. Those two seeds now send 48 and 49 packets.

**Test.** `TestTroubleDoesNotMultiply/storm-1` in `sim` fails without it. That rests on its draw, in which the minority's pass outlasts the cut.

# 3414: later bytes on its connection made a write undo a later one

Status: fixed, but for a stall of under 20 ms with a half close.

**Found by** a model testing the clients, on real processes. The node was paused, a write came, then a second on another connection, and then a pipelined request or a half close on the first. Both got 200, and the record kept the first value, in 24 of 25 tries.

**Cause.** The kernel merges what lies unread, and gives it the date of the last segment. The node took that for the write's.

**Fix.** The true date is gone, so such a write gets 408 if another to the same thing may have come after it. The node follows each connection's framing to tell whether it has read more than the request. A request in several segments keeps its date, and pipelined writes do not refuse each other.
After a half close, the kernel's coarse time of the last data bounds the doubt.

**Test.** `TestAWriteThatLaterBytesMayHaveRedatedUndoesNoLaterOne` in `api`. On real processes the tester's case shows in 0 of 25.

**Cost.** A client that pipelines its writes can get 408 beside another writer, even with no pause. Four concurrent writers had all of 960 writes confirmed, as before, on a loaded machine: on new and kept connections, in parts, in chunks and with a half close.

**What is left.** That coarse time has steps of up to 10 ms. A write that has lain for under two of them looks like one whose client half-closed at once, as `nc` does, and refusing all those would refuse concurrent writers on a healthy node. `TestOpenAWriteThatAHalfCloseRedatesWithinATickUndoesNoLaterOne` is the expected failure. A ticket avoids it.

3451 closed two gaps in this fix.

## Designs that would remove rules

None was built.

| Design | Removes | Why not |
| --- | --- | --- |
| Writes that overlap run in any order, as in a linearizable store | The kernel's dates, the framing and the backlog: about 250 lines, with this bug and [3304](3304-writes-microseconds-apart-change-places.md) | It ends both by dropping a promise. A write that its client gave up behind a proxy, while the node was paused, would undo the next again ([2220](2220-late-plain-write.md)) |
| Every half close casts doubt on its last 20 ms | One condition | Clients such as `nc` that write at once get 408 from a healthy node |
| Order by the kernel's list of ready sockets, which needs no clock | The dates and their slack | A listener is in that list once, however many connections wait. So a new connection has no place among the open ones, and Go's poller hides the list |

The first is the one to take if the promise is ever narrowed. Both writes are unconfirmed when they change places, so no client has relied on their order.

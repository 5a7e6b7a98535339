# 774: a polite restart dropped an outage from the list

Status: fixed.

**Found by** a model testing the clients. One router was down, west failed and came back, and the observer was restarted 30 s later. West's outage was gone from `/v1/losses`, as in 3d43e06.

**Cause.** Past losses go along with writes of `state`. The end of a label is written at a high urgency, but here the label lasted. The count's return has a lower one until it has stood for ten minutes, and that part of the budget was spent. With a rested budget the unchanged program passes.

**Tried, and undone.** A polite stop wrote `state` if a loss had ended since the last write, at the urgency of a settled count. That mended the script. But a model testing it showed that three such stops take the write that is kept for the label's end, so that a later outage got an earlier one's time. A missing entry is the lesser fault.

**Test.** `TestAPoliteStopSavesAnOutageThatHasJustEnded` in `internal/saving`, expected to fail.

**On the way.** Making each ended loss a reason for a write of the lowest urgency changed nothing on real processes: the outage itself had spent those writes. A higher urgency at all times would let a flapping region take the label's writes.

**Other forms.** A crash before the next write loses the entry, as does any restart before the first daily write. Open losses are not saved, so one that ends while the router is off is never listed. Saving them needs a write at each fall, and a new part in the file; that was not built.
`TestAnOutageThatEndsDuringARestartIsListed` in `internal/history` was expected to fail. Nothing false is stated.

**Cost.** None.

## Later

Open and past losses are appended to [a log](../flash-log.md) as they change, and a peer supplies the end that a router missed. Seen on real processes; see [811](811-absent-router-loses-outage.md).

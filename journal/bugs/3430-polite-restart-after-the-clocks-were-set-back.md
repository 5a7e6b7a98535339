# 3430: a polite restart just after the clocks were set back gave `partition`, or hid a crash

Status: fixed, unless the last answer before the restart had joiners. Each wrong label lasted one id, and the numbers were right.

**Found by** a model checking its record of clients' requests, on real processes. The clocks of five routers went back by 17 minutes, and one was restarted politely before the next answer. That answer said `partition` in 14 of 30 tries.
The trace showed the opposite error too, in simulation: if another router crashed meanwhile, the first answer that counted the restarted one said `whole`.

**Cause.** After a leap back, dates are ahead of ids. A process that has served no result dates its start by its disk, which is older than the last answer. So the start lay before the goodbye of the process before it.
The side then took the joiner for a router from another side, and did not take the leave off. Later it took the word that the router was back for a clone's, and left the leave off for an id too long.

**Fix** (`withRestartsRedated` in `scope/moves.go`). While dates are ahead, such a start gets the date of the first census that has it, and so does the word that the router is back.
If the last answer had joiners, the process may have been one of them, so its start keeps its date.

**Tests.** `TestAPoliteRestartJustAfterTheClocksWereSetBackKeepsTheMeshWhole` and `TestAPoliteRestartJustAfterTheClocksWereSetBackHidesNoCrash` in `labeltest` failed before. The finder's script gives 0 of 30.
`TestAPoliteRestartJustAfterAJoinAndASetBackKeepsTheMeshWhole` shows what remains, and is expected to fail. With four epochs more between the join and the leap, none of its 48 histories is wrong.

**Cost.** None. No packet changes, and nothing changes while dates equal ids.

# 891: a router's own hints kept a remnant from mixing

Status: narrowed. In 3 of 100 runs a side still refuses an id two epochs after its open routers failed.

**Found by** `TestRace/joiners-outlive-the-open`, at seed 12.

**Cause.** A router whose NAT shows each peer another port takes a turn. Its hint goes round by two links and comes back with an address that it does not know for its own. That mixer never answers, so it gives up its turn, too late for the others to volunteer. The next pass is the same.

**Mend.** A router whose contacts are mostly silent, and which has just given up a turn, leaves the next pass to the others. That side went from none of its five ids to two.

**Left.** It tries again afterwards, and loses that id. The cause is that a hint names an address and no router; an id would add bytes to every beat.

**Test.** The same. It was not played on real processes.

**What is left** shows in `TestOpenRefusalsAfterAFault/891-` in `internal/lab/sim`, expected to fail.

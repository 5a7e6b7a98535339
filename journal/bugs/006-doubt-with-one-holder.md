# 006: a router was left out if its doubts reached only an executor that was then cut off

Status: fixed.

**Found by** a model searching the [hand-in](../hand-in.md), once in 1,800 seeds. The tests aim the losses by kind of packet, as a path that drops long datagrams would.

**Cause.** No doubt was acknowledged, so the router stopped after a fixed number. Repeating it over the links at E/15 mended only losses that had ended by then.

**Fix.** A mixer that can still reach a seal answers a last word with `Noted`, back over the link that relayed it, which keeps no state for that. The router goes on for up to 16 rounds, until it has two notes from its own pass.
A mixer that is out passes the doubt on. A router that a judge has doubted gives a last word too, since that doubt may fail with the judge.

No repeating helps if every doubt is lost. So a router without a note, whose probes are answered, calls itself a stray. That goes in a canvass, which has no record in it, and stops a pass whose count has fallen by 2%. One router of a large mesh therefore has no veto, and is still left out there if no packet with its record gets to any mixer ([600](600-no-record-gets-out.md)).

**Wrong guess.** The later rounds first judged the line afresh, which would have had each router that is back from a long blackout raise a full doubt.

**Test.** `TestAllDoubtsReachOneExecutorThatIsCutOff` in `internal/protocol/mixing`, of whose 20 seeds all were wrong. It was not run on real processes.

**Cost.** Silent doubts now arrive from lines that lose nearly everything, and count where many are missing. With four of 12 lines at 98% loss, the rest lose the one id that they had answered. For the real day see [bug 3](003-poor-line-before-the-epoch.md).

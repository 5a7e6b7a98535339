# 3303: a paused node drops a client whose request is waiting

Status: fixed.

**Found by** a model that ran the daemon's tests amid stalls. `TestAWriteThatWasGivenUpDuringAPauseUndoesNoLaterOne` had its kept connection reset in 2 runs of about 25.

**Cause.** Over 64 connections came during a pause of over 250 ms. On waking, the node took them in before it read the older connection, and dropped that one as the longest silent, though its request lay in the socket.

**Fix.** A connection between two requests is not silent while it has something to read and room to write. That costs a `poll` for a few connections whenever one must be dropped.
A first attempt covered only idle connections. It missed a pause that begins as a reply is sent, before the server calls the connection idle.

**Test.** `TestACrowdedGateDropsNoClientWhoseRequestLiesUnread`. On a real process, four pauses of 300 ms with four kept connections each lost one in 3 runs of 10 before, and in none of 40 after.

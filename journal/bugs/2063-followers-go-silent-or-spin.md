# 2063: followers went silent, spun or failed

Status: fixed.

**Found by** a model checking earlier reports. `StatsAfter` gave nothing for two hours after fast clocks were set. `?after=` returned at once for a client that closed its sending half. With over 64 followers, `StatsAfter` failed.

**Cause.** The client passed over every lower id. `net/http` ends a request's context at the end of the client's stream. A follower that the gate dropped took that for a failure.

**Tried.** Returning any answer whose id is well below the given one would break a program that waits for a coming epoch, such as a revision's first.

**Fix.** If the node's history has answers near the given id, and that id is now in the future, it replies with the present answer and `Tidepool-Went-Back`. A wait ends only with its connection. After a failed wait, the client asks once without waiting, and fails only if that does.

**Test.** `TestAFollowerGoesOnWhenMeshTimeGoesBackAndOneWhoNamesAComingEpochWaits`, `TestAClientThatHasClosedItsSendingHalfWaitsLikeAnyOther` and `TestMoreFollowersThanConnectionsAllGetTheNextAnswer` in `api`.

**Cost.** After clocks were set back, a wait for an id of the stretch that is being repeated returns early, marked by the header. A follower that moves to a router with no history of that stretch still waits.

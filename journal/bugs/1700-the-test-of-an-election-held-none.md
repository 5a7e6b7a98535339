# 1700: a fault aimed at the leader can miss the winner

Status: fixed, by a new aim.

**Found by** the model that traced [1583](1583-an-election-runs-into-the-hand-in.md).

**Cause.** `leader` names the winner only from the meeting to the pass's start, by the time of the router's last event. A calm winner has none between two floods.
So a kill at 0.38, as in `load/election.json`, hit no winner in any of six seeds with 2,000 routers.

**Fix.** `winner` names it at any moment. `leader` stays as it is, because the swarm and pinned cases draw on it.

**Test.** `load/winner-dies.json`, whose storm came only with this aim.

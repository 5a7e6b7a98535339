# 010: a router that takes its line for queued is missed if it starts to lose 60%

Status: open, not tried.

**Found by** a model calculating ([collapse](../collapse.md)).

**Rate.** Never seen. By calculation it was once in 30,000 such passes, since the router sends 20 copies and not 32. The last word now adds two to six doubts, and a router that [shares a queue](049-overload-does-not-drain.md) sends fewer copies.

**Test.** None shows it. 200 drawn timings, and 300 seeds with ten such routers each, gave no wrong answer; that is far too few for such a rate.

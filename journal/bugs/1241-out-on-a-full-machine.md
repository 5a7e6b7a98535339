# 1241: a router on a full machine is taken to be out

Status: open, not traced to its cause. It gives a wrong count, or a wrong `covers_this_router`.

**Found by** a model trying mends of [1240](1240-doubts-outlast-the-attempts.md) on `open/one-machine-too-slow.json`, whose last machine drops packets once it is 600 ms behind.

| Build | Seeds | Wrong runs |
| --- | --- | --- |
| `e7a893e`, and that with the mend that was chosen | 60 from 26300, each | 0 |
| With the mend that was rejected too | The same | 3: 26325 lacks five routers, and in 26328 and 26348 one says that it is not covered |
| With the firm proof of a silence, and no mend | 100 from 26400 | 1: in 26482 three replies are wrong in their scope |
| With that and the chosen mend | The same | 0 |

**What is known.** In 26328 the router got a receipt at once, as for a verdict, and had been overlooked in the pass before. So the machine's drops probably pass for a poor line, and the checker does not count them as one.
Doubts that should have been withdrawn widen the bounds, and may hide some of these.

**Test.** None. At one run in 100, a search over seeds would take too long.

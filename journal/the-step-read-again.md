# The lab's step, read again

Someone who wrote none of it read what changed in the checker, the simulator's grading, the swarm and the rig since `c128aa3c`, and every older test that changed.

## Looser than before, and mended

| Where | What got past | Now |
| --- | --- | --- |
| Wrong clocks rule | An answer was held to that of E/2 before, in place of the one before. A forged `whole` passed after 20 of 220 crashed, since they had been counted for one id only | It is held to the largest of that half epoch |
| `mixers`, under seats | Up to 200 routers all keep seats, so `crash-mixers` killed everybody and had nothing left to grade | Half of the mesh is spared |
| Bad luck | Entries sealed for a process that had gone counted among the 24 asks, though no luck could answer them | They do not count |
| The rig's joiners | The wait between looks grew from the start, so a joiner was blurred for up to half as long again as it took | It grows only at the launch, and after E/4 |
| The rig's scouts | Only the first 32 nodes of a machine could be seen to change an answer under one id, so no joiner could | All take turns, at the same cost |
| A void run | One packet dropped by the lab replaced every finding with "says nothing against the nodes". Promise 3 holds at any loss | The findings stay, beside the warning |
| `agreesWith` | It ignored `CatchingUp`, which no test needed | It compares that too |

## As strict as before

- The rules of a word, the gaps, and the outages in half epochs. At a step of E/2 each reduces to the old one, and at a shorter step it keeps its time.
- The guess at a set without a witness. It is only ever tested as a legal set, and convicts or excuses nothing else.
- The witness under seats, which proposes and is never believed. Answers are told apart by a SHA-256 of their totals and by their label, so none hides behind another.
- `TestTheDiskHoldsEachConfirmedRecordWithItsDates` follows a change of the product: a value that is set again keeps its date for up to an hour. It still compares the disk with the dates in use.
  The reason for its old case, that a revision may yet bring a `max_age`, holds in part: a waiting revision forces the write, and a later one overrates the age by under an hour.

## Still looser

- On a machine of 200 nodes, each is polled a seventh as often as before. An answer that changes under one id for less than a step may be missed.
- An entry counts as an ask even if its keeper got it and chose not to reply. In 236 small scenarios, bad luck excused 86 of 354,400 answers.
- Seats tell the simulator nothing of a refused result, so a router that is neither counted nor doubted shows only when the result is served.
- Files that name the old engine's mixers by number, such as `mixer-then-its-executors`, hit no seat. And without a `turn`, files of up to 200 routers have none that only hands in.
- "Never over two running" starts afresh at any id that is served, and there are now six chances in half an epoch. That is the promise as written, and the total still binds.
- Under seats, an idle daemon counts a pause from E/8 on, and a shorter one only if it holds something up.
- The tests of inferred units went with that feature.

## A further reading

A third model read what the second had not, and the second's own changes. Where it says "break", it changed one rule of the product and ran the tests.

| Where | What got past | Now |
| --- | --- | --- |
| The watchdog, under mixers | No pause that matters was hidden: one that holds nothing up looks like one of E/64, which never showed. But a pause was dated from the last wake, up to a slot of E/12 early, where it was E/64. The mixers take that date for the start of a blur, and withdraw doubts by it. Found by reading; no run showed a wrong answer | Only seats sleep long. The test of the counter has its 3E/64 back, and the model of the loop holds the mixers to E/32 |
| The label's shortfall | No test of the package failed with its threshold at 2% or 5.5%, both outside the promise | A slow loss among 1,000 fails at either |
| The label's oracle | Its strict reading faded each size an epoch early, which no promise allows | It does not, and 300 histories pass |
| A router whose clocks stood still | It could leap any number of times, where it had been once | Once if it has lost over a step, and else never |
| Many founders | The test allowed late leaps, and ended before it could see that they recur | They do recur, if the clocks are far apart: 4050, with an expected failure |
| A first record and a loser | One of six breaks of the rules of units passed: a waiting number ignored the revisions that had lost | It has a test |
| The replayed machines | `TestScenario` skips them, and their own tests never looked at the answers | Those tests want no wrong answer |

**As strict as before, or as the promise:**

- **Units.** The deleted tests sign a change of unit or want one inferred, and the contract now refuses that. Both filter tests went from accepting to refusing. The expected failures of 2780 and 2781 show what their known issues say.
- **The five scripts,** which were read and not run. Each keeps its verdict, and that of the units now needs figures of both revisions.
- **An acknowledgement as a reply.** It can only end a silence, a run of bad luck or a narrow cut sooner, and each of those is an excuse.
- **The swarm's allowances** are the contract's half epochs, rounded down. `--patience` only fails a scenario sooner.
- **`firstEnd`** is still 2E before time 0, but for a replayed launch, where it is earlier and grades more.
- **The rig's scouts, joiners and void runs,** and the test of aims, which all ask more than before.
- **The oracle's two loosenings.** Its grace is E where the promise has 2E, and the contract lets any side take off a leave that its size included.
- **The clock's size** may be 384 bytes for 320, under a budget of 600.

**Still looser:**

- `mixers` under seats spares half by chance, so in a small mesh it need not take a seat with all of its keepers. `family` does.
- The three lowered floors were new, so nothing that held was lost. But 45 histories have 0.1, which the ids before the fault meet: an engine that refuses everything after it passes most of them. `family-and-a-crowd` answers 13%.
- A minority is in time if it has answered any id in the epoch up to its fourth. That was one of three, and under a short step is one of thirteen.
- The oracle does not look at `usual_count` or `since`. Only the single stories and the swarm do.
- The simulator tells seats of every pause at its true length, and the daemon of some, up to E/8 too long. No simulation plays that.
- The floors of the replayed machines bind the default engine in no test.

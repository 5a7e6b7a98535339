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
- An idle daemon counts a pause from E/8 on, and a shorter one only if it holds something up. Its test was changed to match; it was about E/20.
- The tests of inferred units went with that feature.

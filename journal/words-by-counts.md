# The operator's word goes by counts wherever there are any

**The problem.** A router without an answer infers who is missing from its silent contacts. That caused bugs [1085](bugs/1085-second-word-labels-a-whole-side.md), [1221](bugs/1221-word-by-the-silent-hides-another.md), [1222](bugs/1222-later-word-hides-one-amid-refusals.md) and [1224](bugs/1224-word-misses-a-joiner-just-cut-off.md) in a row.

| Option | Outcome |
| --- | --- |
| Refuse the word at a router without an answer | Not built. 17 tests in `labeltest` give such a word, for the first router up and for joiners that lost the mesh. Those joiners do not answer until they have had it |
| Hold the word until the router's next answer | Not built. It covers routers that are lost meanwhile, which the contract forbids |
| Cap it by the last answer, however old | Tried for [307](bugs/307-orphans-word-ignored.md): it covered routers that had come back |
| Rank the words better | Done for 1221, and 1222 remained |
| **The side's answer of the word's date goes first, and a pass tries each word and none** | Taken |

So the inference decides only where the side has no count for that moment, or where the word comes over an id late. A poor one hides no other word, and adds no label where it is taken.

The silent contacts now count only where a [roll call](roll-before-a-word.md) stays incomplete.

## The search

The swarm's family for the label had no failure in 940 scenarios from seed 9000003300000, before any of these fixes. So histories were drawn more densely: 4 to 9 routers, 4 to 8 events mostly under an epoch apart, a third of them words, and late revisions to make runs of refusals.
The first 5,083, with 1210, 1222, 1224 and 1360 fixed, had 17 wrong runs. Bugs 1361 to 1370 come from those and from later ones.

| On seeds that guided no fix | Before | After |
| --- | --- | --- |
| Wrong runs of 1,500 dense histories, by one checker | 3 | 2 (1369, 1370) |
| 181 scenarios from 9000003310000: wrong, and answered | 0, 96.69% | 0, 96.69% |
| 300 of up to 30 routers from 2000003300000 | 0, 87.89% | 0, 87.92% |

These runs are too few to show a lower rate. They show that the fixes cost no answers there; each bug's own test shows its fix.

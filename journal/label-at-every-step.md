# The label at every step

**The problem.** `protocol/scope` decides the label at two ids an epoch, and with the five files beside it has 2,750 lines. It knows "two ids" as three fields, chooses among memories by a vote that
runs with the mixing, and leans on links for goodbyes, roll calls and copied disks. Seats end an epoch every E/12, have no links, and pay 0.3 B/s for each byte that goes to or from every router.

**The result** is `engine/label`: 1,270 lines, 960 without comments and blanks. The aim was 900. It uses `scope` only for what disks hold.

## Options

| Option | Why, or why not |
| --- | --- |
| Run `scope.Next` at every sixth id | Not built. Every answer is held to the promise, so a fall must show in the id that has it |
| Keep each count of the last epoch | Not built. The verdict would change in every step of any large mesh |
| **Keep runs of like answers** | One list serves falls and the recent most. A run ends when the count or the joiners move by a thousandth, and then holds its last answer exactly, so every size is one that was really served. Routers take the last count from the result |

Among 10,000 at 6% churn an hour and a step of E/8, reports are empty, the news on a half is at most 29 bytes, and the verdict is 22 bytes and changes in 21 of 150 steps (`TestACalmLargeMeshSendsLittle`).
The cost of a run: in a mesh of over 1,000, a fall may be from up to 0.2% below the highest count of its epoch, and so end that much sooner.

## What replaced which rule

| In `scope` | Now |
| --- | --- |
| Weights, the council and its vote | The news keeps three memories, each the first in a total order: the newest, the largest, and the one that claims to know better. The census chooses. So news merges in any order |
| Counting newcomers, and `Mixed` for those that judged by another memory | Routers that are *not* new say so, naming the fall, and only in a minority. Silence ends no label. It costs a step, of the two epochs allowed |
| Leaves by date, `Unsure`, and greetings between links | Each router knows which sizes had it, and names them in its goodbye. Whoever hears one adds it to its own entries |
| The roll call | Every pass is one, even if all are joiners. A word is about the last pass, and is refused without one |
| Tags heard of before the first count | The most routers in any pass before the first answer |
| What refused ids may have hidden, and copies of disks | Nothing: see the losses below |

**Bug 4003** was a goodbye taken off an answer that still counted the leaver, because only the count could tell whether its last record had got in. A goodbye now names the first epoch
for which the router has sent no entry. If that last entry is lost, the label shows for one step, which is the safe side. `TestOnSeatsAGoodbyeHidesNoCrash` covers it. The mixers' engine still has the bug.

**Disks** keep `scope`'s memory in halves of an epoch, which also tells the saver when to write, and beside it the new memory with its step. So either engine boots from the other's disk.
An earlier release's polite leaves are taken off for good.

## What was wrong, and what found it

| Wrong guess | Found by | Mend |
| --- | --- | --- |
| A leaver that is back will hear that it is awaited | The oracle, 2 of 300 histories | Not amid refusals. It says so unasked |
| A word from a smaller side is harmless under the same label | The old histories on an ideal engine | It capped the last count, and hid a fall. It forgives no more than this side lacked at its date |
| The disk that settled last is the one to recall | The same | A bench's disks crowded out a minority's. One that has heard the side and still differs goes first |
| A keeper can go on from its own memory | Swarm 199 | Keepers of one seat never met each other's, and one stayed a minority for good. A keeper's entry has its memory, and its own counts only if newer |
| A leap shows in the monotonic time since the last result | Swarm 142, 322 | `since` moved. The clock now says when it has leapt |
| Going back to the memory from before a cut loses nothing | Swarm 1235, 1298, 1540, 2428 | It lost `since`, which is now carried over |
| A router without a memory knows nothing | Swarm 411 | It knows of a founder, so alone it is short of 2 |
| Whoever is in a pass and not counted is joining | The old histories on seats: at least 4 of 9 polite restarts showed a false shortfall | One that started just after the end was not counted an epoch later, and one just before it stood beside its own last process. Both are out |
| Weighing memories by date and count is safe | Reading | One router with dates a year ahead would have won both orders. The largest goes by count alone |
| Merging is cheap | A profile: 35% of the simulator's garbage among 10,000 | Pointers, and an encoding kept for ties: under 3%. Merging the news of three sides went from 1.6 to 0.15 ms |

## Checks

- **The oracle** reads the promise word for word, and knows each router by name. In 1,000 seeded histories of crashes, leaves, cuts, refusals, words and power cuts, 111,608 answers had to say `partition` and 101,559 `whole`, and all did.
  The test plays 36. It was loosened twice, both times toward the promise: its grace runs from the first answer without a reason, and either side may take off a leave.
- **The swarm,** 3,503 new scenarios of up to 60 routers: none was unlabeled or mislabeled, and one had a wrong `since`. Four had too few joiners, which is the count's doing.
- **The real day** without odd routers, for a day: the label was on 35% of ids with 10 routers and 10% with 25. The manual has 31% and 12% for the mixers, over more days.
- **The old histories:** `go test ./internal/protocol/labeltest -run . -seats`. Of 171, 117 pass, and 7 more end right where the mixers have an open bug (1210, 2284, 2285, 3430, 3431, 3432). 47 fail. They are sorted by their messages, and not all were traced:

| Fail | Why |
| --- | --- |
| 7 | They look for the old engine's packets or fields |
| 3 | They are timed so that no id of E/2 shows a change, and a step does |
| 6 | The engine gave no answer, or joined the wrong ring |
| 13 | **A word before a router's first pass is refused. One that a lone router gives on a wrong clock may have to be given again,** since later disks outrank it |
| 9 | **A copy of a whole disk passes for the original.** Copies can make up a minority's half, and two polite stops under one tag are one |
| 9 | **Rules that were dropped.** Five say `whole` where the mixers do not: over half are replaced, or a leaver returns and crashes, and no answer shows it; or a stranger boots in a lost router's place and leaves. Four err toward the label, or give another usual count |

## Open

- `since` can be too late: after one answer that only a stalled keeper decided was whole (swarm 11548 with `--turn 1`), or if a router hears another side's result and is at once alone again (32143).
- If all keepers of a side have heard no result, and its other routers have within two steps, a pass decides from no memory. The engine gives a result with its acknowledgements, and no run has shown it.
- Where every pass outlasts a step, each seat goes on from its own last memory, and nothing brings them together until one is prompt.
- Over 32 polite leaves at once are not taken off. Only four sizes from over an epoch ago are kept, so leaves and returns across more steps down may end a shortfall early.

# The label at every step

**The problem.** `protocol/scope` decides the label at two ids an epoch, and with the five files beside it has 2,750 lines. It knows "two ids" as three fields, chooses among memories by a vote that
runs with the mixing, and leans on links for goodbyes, roll calls and copied disks. Seats end an epoch every E/12, have no links, and pay 0.3 B/s for each byte that goes to or from every router.

**The result** is `engine/label`: 1,400 lines with comments. The aim was 900. It uses `scope` only for what disks hold.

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
| The roll call | Every pass is one, even if all are joiners. A word is about the last pass. Without one it waits 12 s, and a router that has heard nobody for 3 s takes a word of 1 |
| Tags heard of before the first count | The most routers in any pass before the first answer |
| Greetings that tell a copy of a disk | A minority counts distinct marks. Each process that a side with half takes in writes a new one |
| What refused ids may have hidden | After an epoch without an answer, routers that no answer has had make up no half |
| The term of a lone router's word | The word goes by its age, and covers any disk that knows no more routers than it did |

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

## The mixers' histories on seats

`go test ./internal/protocol/labeltest -run . -engine seats` takes two minutes of a core. Without `-engine` both play, as in CI. At first 50 of 176 tests failed on seats. By cause, each test once:

| Tests | Cause | Now |
| --- | --- | --- |
| 7 | **False `whole`:** copies of a disk made up a minority's half | Mended by marks. Two forms with a disk of `b1624841` are open |
| 2 | **False `whole`:** new routers made up the number in a power cut or amid refusals | Mended |
| 1 | **False `whole`:** a written-off router booted in a lost one's place, and left | Mended: a stranger in a size that is only equal shows a loss |
| 1 | **False `whole`:** a leap before a process's first answer passed for 30 hours | Mended |
| 2 | **False `whole`:** a leaver came back and crashed, and no answer's pass had it | Open, 4104. The promise allows it |
| 13 | A word was refused, or a lone router's was outranked by later disks | Mended, but for two forms that belong to 620 |
| 1 | One router from a larger side drew a side into its ring, and to its memory | Mended: the memory that most have brought prevails |
| 3 | False `partition`: two leavers with one tag; polite replacements under a fall | Open, 368 and 2741 |
| 7 | The mixers' open bugs did not show | Plain tests on seats, but for 1210 and 2284 |
| 1 | False `partition`: a joiner did not learn that a size had it, and left | It passes by another draw, and is not mended |
| 12 | They named the mixers' packets or fields, or were timed by ids of E/2 | Restated, or in `mixers_test.go` |

**Restated for seats.** The mixers play each as before.

| History | On seats |
| --- | --- |
| Any that gives a word | The operator tries again while it is refused, for up to 2E, and the test fails after that. Amid refusals it may be refused, and the loss must be labeled all the same |
| Joiners that no id may show; replacements that keep the count | Timed for a step of E/12 |
| A router that misses results | It misses nothing, since a result comes with an acknowledgement |
| Greetings that come again | All packets of the earlier processes do |
| `Newcomers` in the memory | The side must be a minority throughout |
| All restart before the first answer | The cut-off pair must say `partition of 6`, where the mixers refuse |
| Joiners that lose the mesh before any pass | They wait for `found` |
| A joiner's second leave | The first answer may still count the crashed router |
| A router that moves before the first answer | A usual count of 2 is allowed beside 6, as the promise has it. A second form cuts it off after a pass, and demands 6 |
| A lone router's word, and one more router comes | As for the mixers. One seed is an expected failure of 4104 |

Eleven tests need the mixers: their disks, attempts, turns without receipts, a lost hand-in, heirs, results sent to a copy, packets of `b1624841`, and the roll call of a large side.

| Option | Outcome |
| --- | --- |
| A new tag for each counted process, in place of a mark | Not built. A restored backup would no longer take back its goodbye (368) |
| Marks without a limit | Not built. 64 take 200 bytes on a minority's halves. From there on routers are summed, and copies count |
| Unseen routers only after a power cut | Not taken. It keeps two histories `whole` in which over half are replaced one by one within one spell of refusals, and leaves the one in which they are replaced at once. The two now belong to 1210 |
| Unseen routers in every pass | **Wrong, and for half an hour on the main branch.** A result comes with the next acknowledgement, so a launch of 3,000 made a minority of itself. The label's own swarm has no launch that large |
| A minority ends when all but its polite leavers are back | The oracle convicted it: leavers are among the lost |
| A returning leaver tells a few routers, as a goodbye does | Not built: about 25 lines, and an order among its messages |

## The swarm of the label

`swarm --seed 9000000240000 --epoch 48s --max-nodes 60`:

| Engine | Offsets | Wrong scenarios | By the label | Answered |
| --- | --- | --- | --- | --- |
| Mixers | The first 142 | 0 | 0 | 96.6% |
| Seats, before | The same | 11 | 9 | 97.7% |
| Seats | 847 from 250000, which guided no mend | 2 | 2 | 97.8% |

Nine of the first 11 had one cause. A word capped the old sizes but left them ripe, so a crash just after it was a shortfall at once, where the promise starts the recent most afresh.
Now no size is ripe for an epoch after the word's answer. Starting E/6 sooner was convicted in 8 of 1,398 scenarios, and E/2 sooner in 3 of 1,054: a side that has said `whole` of a count may not then label it. Others, each seen once or twice:

| Wrong | Mend |
| --- | --- |
| A word was dropped at the next whole answer, before any entry had carried it | It is kept for E/2 |
| A word amid a staggered boot covered routers that were starting | Passes of the next E/4 raise its count |
| A goodbye that came after a keeper's own entry was a step late | Keepers add theirs as they sum |
| A lone router outranked its side, for having had a joiner | Its memory is dated by that joiner's answer |
| `since` was late amid overlapping cuts | It is the earliest of the memories that meet, after the side was last whole |

## Open

- After a word without an answer, a loss soon after the first answer is labeled a few steps before the checker allows it (9000000241183, 9000000243489). 9000000248649 is not traced.
- Three say `whole` where the checker wants the label. In 9000000243766 a loss just after a word shows a step late. In 9000000247052 the checker takes joiners of an answer before the fall for new, which the promise does not. 9000000246400 is not traced, nor are 9000000250387, a fourth, and the usual count in 9000000250680.
- If all keepers of a side have heard no result, and its other routers have within two steps, a pass decides from no memory. The engine gives a result with its acknowledgements, and no run has shown it.
- Where every pass outlasts a step, each seat goes on from its own last memory, and nothing brings them together until one is prompt.
- Over 32 polite leaves at once are not taken off. Only four sizes from over an epoch ago are kept, so leaves and returns across more steps down may end a shortfall early.
- A new mark is no reason for a write. Copies that replace routers one for one, and then lose power, count as one in a minority.

# Invariants on the prototype

Which of the seats' invariants end wrong answers, and what does each cost? Each was added as a switch to the prototype of exact halves with its blunt guards, on `c128aa3c`.
The invariants: (1) a router is held, doubted or has failed; (3) a seat speaks only if it was listening; (4) having no seat never puts a router out; (5) in needs both directions; (6) two rings that one router can reach are one side.

[The patch](patches/invariants-on-the-prototype.patch) holds only the switches, and applies to that prototype, which is not in this repository. They are rough: a rule that gained nothing here may work when built well.

    RULES=clock,far,early,margin,marks,only tidepool-lab sim swarm:840071 --epoch 48s --halves 16 --turn 1

A set is the seeds from 830000, 840000 or 850000 to 599 above. Each ran by itself for at most 4 s, and up to 7 a run had no grade, by that limit or by a panic of the prototype.
`proof` stands for `proof,strict`, and `marks` for `marks,only`. "All" lacks `only` and `wait` on sets 83 and 84. `away` doubts a router whose results have stopped. `wait`, `meet` and `pause` are E, F and G below.

## The 12 wrong seeds of the guarded prototype

| Seeds | Cause | Invariant | Ended by |
| --- | --- | --- | --- |
| 810206, 820504 | A cut-off leader finished a pass begun before the cut, and took it for proof | 5 | `chain`, `marks` |
| 810494, 820076, 820269 | In a one-way cut, what was heard passed for proof | 5 | `chain` |
| 820413, 810517 | Dead keepers or 60% loss stopped a router's results, and it put itself out | 4 | `proof` |
| 810293, 820497 | One blocked pair of keepers: each issued a charter, and the ring forked | 3, 6 | `relay` |
| 810486 | The leader died, and two keepers each went on alone | 3 | `listen` |
| 810125 | A joiner knew two routers when a cut took both | Missing (F) | `meet` |
| 820410 | A side came back over several steps, and its first served without its last | Missing (E) | `wait` |

`relay` and `meet` change the packets, so those two mends may be luck. With several seats, the commonest cause traced is a false "out".

## Wrong scenarios, and answered %

Swarm seeds of up to 60 routers, about 500 a set, `--turn 1`. Set 83 has the true time and was tuned on. Sets 84 and 85 have clocks off by up to E/300, one in ten by up to E/100. **Any change of packets moves the count by about 5,** so only large steps mean anything.

| Rule alone | 83 | 84 | 85 |
| --- | --- | --- | --- |
| None | 29, 81.9 | 21, 80.7 | 20, 84.8 |
| 1 `tries`: every 60 ms, unrationed | 19, 81.1 | 19, 80.3 | |
| 1 `carry`: undelivered is a doubt | 8, 77.1 | 18, 73.5 | |
| 1 `relay`: keepers too go through others | 23, 81.9 | 27, 79.4 | |
| 3 `listen`: refuse without a second keeper | 17, 78.1 | 20, 77.3 | |
| 4 `quiet`: refuse after a change of keepers | 10, 80.1 | 23, 77.6 | |
| 4 `proof`: out only on proof of a break | | 17, 79.7 | 17, 84.1 |
| 5 `chain`: gaps between receipts | **40**, 80.4 | **38**, 79.6 | |
| 5 `marks`: digests of passes, not names | | **11**, 80.4 | **14**, 84.8 |
| 5 without taking an entry back | | 27, 80.7 | |
| 6 `both`: a fallen ring calls strangers | 17, 82.4 | 25, 81.6 | |
| **Lean:** `marks proof away pause meet wait` | | 10, 77.1 | 10, 81.2 |
| **All** | 2, 70.6 | 6, 69.3 | 5, 69.3 |

All but one, on set 84: without `proof` **24**, taking back 10, `chain` and `marks` 9, `carry` 6, `listen` 6, `quiet` 4, `both` 3, `tries` 2.
With one seat: set 84 has 5 (85.1), all rules 4 (77.3), and **14** without taking back. Set 85 has 8 (86.6), and lean 3 (84.4).
Nothing reached 0. With several seats, 17 to 36 scenarios a set also fail to recover, under every set of rules.

## What to build

A. **Two bounds on every gap.** In: at most E/4 from the *sending* of one acknowledged entry to the receipt of the next. Out: proof of a break, which is silence from everybody, or passes with a smaller ring. Anything else is a doubt. No length of a gap is proof. A strict "in" without this doubles the errors.

B. **A common past is shown by digests, never by names.** Each result carries 16 bits for each pass of the last E/2; one slot changes a step. A fork keeps one name on both sides for a pass or more, and two renames make one ring look like two. One match in E/4 is enough, so answers may still differ within the blurs.

C. **A receipt proves reach to that keeper only.** In a one-way cut it came from the router's own side, and the result from the other (830280, 830516). The result must show that it summed that keeper's entries. A keeper's own proof is a swap that was answered. Not built. Keep the echo or the taking back.

D. **Take early entries, and never reply "stop".** With clocks off by E/300, 448 of 497 were wrong, since keepers turned away entries that beat their own clock. Taking them gave 33, and opening E/100 inside the blur 19, with the larger errors.

E. **A router that came back serves only from E/4 after it counts again,** unless it came alone. The checker sizes sides by routers that ran through the epoch, so the ring that won may be its smaller side. And never take a result from a smaller ring (830523).

F. **The first reply gives contacts,** before any receipt: a joiner must be in from then on.

G. **A pause ends when the process resumes.** Epochs that start between then and the next proof are doubts (830365).

H. **A keeper is not deposed on the silence of one path.** Two charters for one seat are a fork that no cut excuses. Blocked pairs are in 3 of lean's 10 on set 85. Ask through others first. Only the relaying was built, and it is not enough.

I. **Doubts are dear in small meshes,** where one refuses the id, and one about a gap refuses a whole epoch. `carry` cost 5 to 7 points with several seats and none with one, so doubt only what really stayed undelivered. More tries bought little here: the swarm has no late timers.

## Wrong guesses

- Set 83 made `carry` and `quiet` look like the cure. Set 84 showed no such gain. It differs in both seeds and clocks, and the two were not told apart.
- A stricter chain was expected to be safe by itself. It turned missing receipts into false "outs".
- `proof` first let a gap over E/2 count as proof. A stuck keeper then put itself out (830070).

Not tried: meshes over 60 routers, late timers, bytes and age, and an echo as such. Label errors (840164) and failures to recover were not traced.

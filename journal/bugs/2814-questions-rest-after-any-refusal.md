# 2814: after a few brief faults, a calm mesh refused one-off questions for 15 ids

Status: fixed. It came with the fix of [2061](2061-questions-silence-a-slow-mesh.md), and was in no release.

**Found by** a model checking its record of clients' requests. Four short cuts each cost 20 routers on loopback an id while a `--for` ran. The mesh was then calm, yet a new question had no answer in 4E.

**Cause.** Long halves [rested](../questions-give-way.md) after any id without an answer, for twice as long each time.

**Fix.** They rest only at a mixer whose own long offer was answered late in that pass. One that is lost, as in a cut, shows no lack of room.

| Standing ids lost of 60, with three questions among 40 routers | 70 kbit/s | 100 | 140 | 200 |
| --- | --- | --- | --- | --- |
| A rest after any refusal | 18 | 4 | 0 | 0 |
| No rest | 24 | 2 | 0 | 0 |
| **A rest after queues** | 21 | Not run | Not run | Not run |

Each is the first ten ids of seeds 28100 to 28105. Without questions, 70 kbit/s loses none. I meant to delete the rest, since the fix of [2260](2260-questions-cost-an-id-on-very-slow-lines.md) has removed its use from 100 kbit/s on. It stays for slower lines, where only its doubling ends the losses.

**Test.** `TestIDsThatFaultsHaveCostTakeNoLaterAnswerFromTheQuestions` in `mixing` failed before. The finder's script passes on real processes: the question has an answer in every id that has a standing one.

**Cost.** A router that did not mix in the lost pass does not rest, so very slow lines are less protected where routers take turns.

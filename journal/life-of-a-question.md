# The life of a one-off question

**The problem.** A question was a range of ids in a list of 16, and a stop only shortened the range. Testers showed five ways in which that lost a stop or an answer: bugs [2064](bugs/2064-stop-does-nothing.md), [2065](bugs/2065-seventeenth-question.md), [2067](bugs/2067-void-or-too-large.md), [2110](bugs/2110-clock-step-deletes-questions.md) and [2111](bugs/2111-clock-step-revives-a-question.md).
A mesh with no question must still send no byte for one, and nothing of a question goes to the flash but [its stop](bugs/2064-stop-does-nothing.md).

**How a stop reaches everyone.**

| Option | Outcome |
| --- | --- |
| Tell the links of that moment until each acknowledges | Not built. A hub that is paused keeps a link which the other end has dropped, so neither end would speak |
| Tell every new link until the question's signed end | Not built. A stopped question of a day would cost packets for a day |
| Have the running side repeat itself in every epoch | Not built. It costs packets in every calm run |
| **Tell for 15 minutes, have the running side repeat itself every 7½, and answer for a stop until the signed end** | Taken |

A link that is silent for under 15 minutes is told. One that is silent for longer has by then a repeat due, which it sends in every slot until it is answered. A router that learns of an old stop tells it for 15 minutes from then, or the rest of its side would wait for their repeats.

| On a chain of six that loses every third packet, one router deaf during the stop | Go on with it before | Now, E/2 after it hears again |
| --- | --- | --- |
| For 1 or 14 minutes | 3 | 0 |
| For 20 minutes or 3 hours | 3 | 0 |
| The same, and its neighbour has restarted | 6 | 0 |

**How much is kept.** A count of runs cannot be right for both a `count` and 700 groups, so the limit is in bytes, and refuses instead of dropping.

**Leaps.** A field for the ids that a run has moved was the first plan. It is not needed: the last id and the signed length give the first.

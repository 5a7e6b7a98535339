# How questions give way on slow lines

For [2061](bugs/2061-questions-silence-a-slow-mesh.md), 40 simulated routers were given uplinks with a rate and a queue, at an epoch of 60 s, so that 200 kbit/s stands for the finder's 256 at 48 s. All mix, and three questions run.
Each cell is the share of standing answers, with that of complete answers to the questions in brackets. The rows had different seeds and lengths, from 12 ids to 80, so a few points mean nothing.

| Option | 100 kbit/s | 200 | 400 |
| --- | --- | --- | --- |
| No questions | 100% | 100% | 100% |
| Before | 3% (0) | 36% (17) | 62% (53) |
| A long offer fails if it is late by the usual round trip, not by the hop. Credit is capped, and the price of failures in a row doubles | 75% (0) | 58% (0) | 100% (72) |
| That, a later query for a long offer, and no more of them in a turn after two late ones | 83% (0) | 83% (0) | 100% (17) |
| That, and bequests without riders that the candidate lacks | 92% (0) | 100% (0) | 100% (17) |
| That, remembered for eight epochs | 83% (0) | 100% (0) | 100% (7) |
| The price, the later query and the bequests, and no giving up | 67% (0) | 100% (8) | 100% (100) |
| That, and no long halves after a refused id; two sets of seeds | 85%, 72% (0) | 100%, 94% (8, 4) | 100% (93) |
| **That, with a rest that doubles up to 15 ids** | 85% (0) | 97.5% (4) | Not run; 100% (38) at 300 |

The wrong guess was that a mixer should give up as soon as it knows its line to be slow. That bought no standing answers, and cost the questions most of theirs at 400 kbit/s. With one router in eight on a slow line among fast ones, remembering it took their share from 76% to 46%; without giving up it is 89%.

The surprise was the roll call. With the mixing made short, it still failed, because bequests carried two long halves for each line. A half that is left out makes the heir's vector unreadable on purpose, as bad bytes do, so it bounds no question for the rest of that turn. Older heirs do the same.

The rest needs no knowledge of the cause, and all routers see the same refusals, so it also holds where each mixes only now and then. That was not measured. Its price is that a large question waits an id after any refusal.
Since [2814](bugs/2814-questions-rest-after-any-refusal.md), only a mixer whose long offers met queues rests.

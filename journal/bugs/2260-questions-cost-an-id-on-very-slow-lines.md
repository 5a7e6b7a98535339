# 2260: on very slow lines, questions still cost an id now and then

Status: fixed for the standing answer. Open for the questions: on such lines they get no answer, and amid faults a question waits for a standing answer.

**Found by** a model mending that bug, in a simulation of 40 routers with three questions. Over their first 16 ids, lines of 100 kbit/s lose 15% of the standing answers, and lines of 200 kbit/s 2.5%. Without questions they lose none.

**Cause.** At 100 kbit/s the standing pass alone takes over half of each line. Nothing shows that until long halves have been tried, and the queues of one round of them do not drain before the roll call.

**Tried.** Giving up for the turn after one or two late offers, and remembering that for eight epochs, did not save the first pass: see [the options](../questions-give-way.md). Measuring a line by the spacing of one message's fragments was not tried.

Nor was anything done about questions that get no answer within 2E amid faults, about one in ten in the swarm. Seed 710064 was not traced.

**The real cause,** from each line's queue in each second. Three widely known mixers of 40 accepted every long offer, and their lines stayed three seconds behind. And the roll call went by the shortest hop, since late replies are mostly to queries and are not timed.

| Change | First passes lost of 20, at 100 kbit/s |
| --- | --- |
| None | 18 |
| No long halves once several swaps have come late | 18 |
| Two long accepts for each prompt reply to an offer of the mixer's own | 9 |
| A mixer declines offers while its own are late | 7 |
| Both, and no long halves after one very late reply. The hop is then shorter still | 16 |
| A late long offer sets the pace, up to E/180 | 3 |
| **That, and the two long accepts** | 0, and 0 of 40 new seeds |

Over six ids of five new seeds, 100 kbit/s lost 0 ids of 30, for 13. The questions got 12 of 90 answers for 10 at 200 kbit/s, 90 for 86 at 400, and all at 1,000.

**A regression of the fix.** Lost offers earn no long accepts either. At 10% loss, 8 questions of 335 were late for 4 of 356, and the test of that scenario went red. The limit now holds only at a mixer that has had to slow down.
That gives 4 of 356 again, and still loses none of the 60 first passes at 100 kbit/s. Three of those 20 seeds have a late question with or without the fix, so a redraw can turn that test red. In one, a stand-in issued its candidate without the questions.

On real processes with 128 kbit/s, 40 routers served all seven ids beside three questions, where the code before lost three.

**Cost.** Where long halves come late, the standing answer does too, by up to a few seconds.

**Tests.** `TestQuestionsCostNoIDOnVerySlowUplinks` in `mixing`. `TestOpenQuestionsAreAnsweredOnVerySlowUplinks` is expected to fail.

With [2814](2814-questions-rest-after-any-refusal.md) or without, `swarm --asks groups,strings,top --max-nodes 24 --epochs 300 --seed 710060` answers 345 of 365 questions within 2E, while 91% of the standing answers come.

## The late questions, traced

That run now has 20 late of 369. In 7 the router that was asked crashed first, which the simulator counts as late. Of the other 13, all but two were answered with the first standing answer that their router had for one of their epochs, and those two a pass later.
A larger run, of 2,500 epochs from seed 720000, has 259 late of 2,730:

| Late | Why |
| --- | --- |
| 127 | The router that was asked took no part in the last passes, as after a crash |
| 112 | It had no standing answer in that time for any of the question's epochs |
| 20 | It had one. Ten were traced: in seven, questions had piled up, and the pass had taken its four. In three, the router's own line was bad or cut, so the question or the findings did not get through in time |

No fault in the questions' own code was found. A question has the routers of a standing answer, so it cannot come sooner, and a cut of just over E/2 overlaps four ids that may all be refused.
`TestOpenAQuestionIsAnsweredWithinTwoEpochsThroughAShortCut` in `sim` is expected to fail.

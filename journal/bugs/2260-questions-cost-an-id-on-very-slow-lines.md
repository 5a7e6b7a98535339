# 2260: on very slow lines, questions still cost an id now and then

Status: fixed for the standing answer. Open for the questions: on such lines they get no answer, and amid faults one in ten is late.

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

**Cost.** Where long halves come late, the standing answer does too, by up to a few seconds.

**Tests.** `TestQuestionsCostNoIDOnVerySlowUplinks` in `mixing`. `TestOpenQuestionsAreAnsweredOnVerySlowUplinks` is expected to fail. The late questions amid faults have no test, and were not traced.

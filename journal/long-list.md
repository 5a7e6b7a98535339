# A long list of doubts

**The problem.** 25 doubts among 54,000 routers cost two ids ([1420](bugs/1420-a-few-dozen-doubts-cost-an-id.md)), since [the list](cheap-doubts.md) had to fit in one datagram.

| Option | Verdict |
| --- | --- |
| Raise the limit of the old field | It changes the format, and at 10% loss a third of the swaps in four fragments would be lost |
| Send a digest, and the list on request | Not built. A push would take a round trip longer, and the count of swaps rests on the pushes |
| **A further list, in fragments with parity** | Chosen. Up to five fragments are lost no more often than one datagram at a loss of up to 10%, so the timetable stands |

Each doubt is still either listed or in the unlisted sketch, and each message covers both. The old fields of a message with a long list carry the whole sketch, or the whole bound, so a release that skips the list has the doubts as terms.
Riders' sketches, or the audit's accounts, can take a full list past five fragments. At 10% loss, six are lost 10.7% of the time and eight 15.6%.

A swap then takes four to seven datagrams, so the list is long only where that can pay: after the first attempt, with at least 50 routers to a doubt, and while the other terms leave an answer possible. Otherwise no message changes.

## Measured

The builds are `49706036`, and that with this and [1421](bugs/1421-doubts-draw-a-mean-both-ways.md). The simulator's epoch is 48 s.

| | Before | After |
| --- | --- | --- |
| 1.1% of 1,500 can only raise a doubt, at 2% loss | Nobody answers | As many as the others |
| The same of 6,000, so over 60, at 10% loss | Nobody answers | As many as the others |
| `region-cut`, six seeds from 36100: answered | 88.1% | 87.4% |
| The same: ids that the majority lost, of 102 | 2 | 3 |
| The same: bytes a second | 249 | 245 |
| `full-machines`, three seeds from 36200 | 79.7%, 100%, 80.0% | The same |
| `sick-machines`, the same seeds | 55.9%, 78.1%, 89.5% | The same |
| The swarm: 160 scenarios of up to 150 routers from 3600000, and 41 of up to 2,000 from 3601000 | 87.0%, 95.3% | The same |

None of those was wrong, but an earlier run was ([1422](bugs/1422-a-run-of-dead-contacts.md)). So no gain shows in `region-cut`: one id is 0.6 points there, and each build redraws the luck. In those six runs a long list served two ids after the cut, with 11 doubts each, and all six first passes of the launch, with 10 to 25. Those are not graded. The three that were read before the change were refused.

## What `region-cut` loses

| Side | Ids, of 17 | Points | Cause |
| --- | --- | --- | --- |
| The region, 36% | 3 after the cut, in every run | 6.5 | A side of under half answers from its fourth id, since it may still be in pieces |
| The region | 2 after the heal, in every run | 4.3 | It was cut off for part of those epochs, so the mesh's answer may not cover it |
| The majority | 5 in 11 runs, if one of the whole mesh is left aside | About 1.5 | See below |

So 89.3% is the most that the present rules allow. Three of those five were lost to strays ([1423](bugs/1423-a-stray-costs-the-first-id.md)), and two, before the change, to 11 and 17 doubts (seeds 36002 and 36003). The whole mesh lost one before the cut to a stray (36004).
The region's five ids were left alone: the first three guard against a wrong answer, and the last two need a change to the promises.

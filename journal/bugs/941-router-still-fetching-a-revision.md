# 941: a router that was still fetching a revision was left out

Status: fixed. Ten routers served exactly 10 for 11, against promises 1 and 3.

**Found by** a model running the swarm, `swarm:2000000050175`, and shown on real processes by another that traced it.

**Cause.** A mixer distrusted only questions that had come in the epoch's last E/4. A long revision came a little earlier, and a line that lost 50% had not got all of it. That router's doubt named the former questions, so no mixer kept it.

**What failed.** The first fix, made for [ties](../ties.md), let such a doubt stop the pass. It cleared the swarm's seeds. But two routers that lag mix with each other, and raise no doubt: of 54 constructed cases with one, two or five lagging, 30 were still wrong.

**Fix.** The lagging router's links speak for it. A router whose questions changed in the last E/2 marks its record if a link has not shown the same ones since. The mark existed already, and now stops a candidate from any mixer whose own questions are that new. One that has had them for longer ignores it, so a few late routers cannot withhold an answer.

| 200 seeds of that scenario | Before | After |
| --- | --- | --- |
| Seeds with a wrong answer | 9 | 0 |
| Answered share | 30.1% | 29.5% |

On real processes, with the loss and a new revision every few epochs for over four minutes, no answer was wrong. That script can miss by chance.

**Test.** `TestARouterThatIsStillFetchingARevisionIsNotLeftOut` in `mixing` plays the 54 cases, and 18 in which nobody lags and all must answer.

**Cost.** No packet. A revision given between E/2 and E/4 before its first epoch ends costs that id if any router lags, as `sign --help` warns. A router that lacks it after E/2 asks other questions, and is left out as promise 1 says.

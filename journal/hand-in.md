# Getting every record to a mixer, or leaving a trace

**The problem.** A router that failed to hand in was left out without a trace, and `scope.joining` had no bound at all. On the swarm with its harder faults, 46 of 6,870 scenarios had a wrong
`joining` and 37 a wrong set of routers. `strays-on-slow-lines` left a router out in about 4 seeds of 1,000, and had been given a rule of its own that did not move that rate.

The method was the same for each change: play one scenario under thousands of seeds, print what the missing router's client had sent and got, and switch each rule off by itself.
A generator of three-epoch scenarios with one or two faults on 3 to 30 routers found wrong answers about ten times faster than the swarm.

## What was kept

| Rule | Why | By itself |
| --- | --- | --- |
| A joiner is a record whose entry has one bit. It is a slot of the balance, so the roll call bounds it | It had its own message, copy and sum, and any lost line changed it | Wrong `joining`: 46 of 6,870 scenarios to 2 of 18,212 |
| A mixer copies each doubt to its executors | A doubt died with its only holder | Not apart from the verdict's change; together `doubt-dies-with-its-mixer` went from 2 of 4 seeds to 0 of 24 |
| A slow line gives its record as an *early doubt* at the pass's start, unasked | A small mesh seals at +0.06 E. A legal line may need that long for two round trips | `strays-on-slow-lines`: 10 of 2,100 seeds to 0 |
| A client gives up by the clock only, and may send eight packets beyond its ration | Sixteen rounds of asks were over in 0.03 E, before the first reply. Under rations, rounds ran out with nothing sent | With the early doubt's withdrawal: 22 of 7,680 to 0 of 5,760 |
| A count that has fallen by 2% is issued no sooner than E/9 into the pass | Doubts from behind a slow hub came after the seal | Six amplified scenarios: 120 wrong sets in 6,000 runs to 21. At 25 routers the real day's p50 rises 0.8 s, and its traffic 7% |
| A mixer that lost its company just before the pass, or whose first six offers got no reply, counts as strained | After 98% loss from −0.16 E to 0, whoever met first counted only themselves | The first half: 201 of 300 seeds wrong to 0. The second was not measured by itself, but for costing nothing in three scenarios |
| Many copies over a line whose own queue has lost requests | Beats do not show loss on a slow line, so it sent one copy after another | `outlier-on-a-poor-line`: 98.8% to 100% answered, 2,104 to 1,934 B/s. `shared-machines`: 95% to 89% over 12 seeds, which is within its noise |
| A mixer that has strayed leaves the verdict on its own record to its executors | It had missed the very slots that it judged, so it doubted itself | Real day at 25 routers: 145 lost ids of 4,000 to 12 |
| A slow line reserves up to E/25 sooner | Unreserved routers' early doubts forced second attempts | One run at 30,000 routers: 15 such doubts to 4 |
| One more turn for every six links behind NAT | With 95% behind NAT, five mixers served 1,000 routers | With the doubts' copies, `nat-95` went from 67% to 93% answered |

The unit of the joining is chosen so that no new class is needed: the widest gap that still serves the count puts the joining out by 1% of it.

## What failed

| Tried | Result |
| --- | --- |
| A hop that follows the slowest fifth of the partners, up to E/64, with four offers under way | Round trips of 600 ms: 0% to 31% answered. But 35% of lines with queues: 76% to 49%, since a slow pace leaves time for only one attempt. Reverted; `abd83ab` has it |
| Many copies whenever requests were unanswered at the pass's start | On shared machines replies are only late, and the copies kept them so: `overload-passes` failed 12 of 12 seeds. The rule now needs a fault that the links do not share |
| Early doubts through links | A link relayed the doubt to one mixer and its withdrawal to another. Links that got a doubt also stood in as mixers, which tripled the mixers on queued lines and made 700 after an overload |
| Letting early doubts lapse at +E/8, so that a poor line has no veto | It turned refusals back into omissions: 19 of 3,840 seeds. A router whose replies mostly take over E/15 now raises none instead |
| More packets beyond the ration, without a slower pace | 15 to 13 of 3,840. The asks used them up |

**My wrong guess** was that the omissions on slow lines came from the seal being early. Most came from the client: rations meant for a shared queue, and counts of rounds meant for a fast line.

**One doubt costs more than it seems.** A term is the largest part over all slots, so doubts in 16 regions add up as if all were in one, and the sketch doubles that.
The real day can afford a standing doubt from about one router in 10,000 at any size. Every rule that raises one was judged against that. [A few are now cheaper](cheap-doubts.md).

## Left

- A joiner whose only way in is a hub that is both slow and lossy can be missed: 105 of 600 seeds of a scenario made for it, with three routers, two behind NAT. Doubts are not acknowledged.
- A router whose doubts reach only one executor, which is then cut off from the others: 1 of 1,800 seeds of another.
- Where over a third of the lines queue for 600 ms, most passes run out of time.

# 2033: a router hands in to the other side, and its own leaves it out

Status: fixed. It gave a wrong count, against promises 1 and 3.

**Found by** the swarm (`swarm:7705026`), and traced by a model. It has been seen only in simulation.

**What happens.** Short one-way cuts leave two halves with other winners, so their mixers mix apart, and each may answer for itself. Between two cuts a router hands in to a mixer of the other half. Its own half neither counts nor doubts it.

**Cause.** That router, the *guest*, passes its mixer's canvass on to its links. The canvass carries the mixer's winners, so the guest's own side drops it as another side's.

**A wrong guess.** The first trace blamed a receipt that does not say its basis. In three more wrong seeds of 100, every router had the same basis, so a basis in the receipt would have changed nothing.

| Option | Outcome |
| --- | --- |
| A doubt from each router whose history has two winners | Not built. Mixers of the last release would keep each one |
| Look the guest's mixer up in the canvass's roster | Not built. Hardly any mixer enrols |
| **The guest also names its mixer's circle under its own basis and winners** | Taken. Switched on for that one id alone, so that nothing was redrawn, it turned all three seeds into refusals |
| **If its links canvass and its mixer names nothing for six hops, it asks the family for its receipt, and gives a doubt if none answers** | Taken. A crashed mixer's executors answer, so a crash costs only those queries |

| Built histories that are wrong | Before | After |
| --- | --- | --- |
| The mixer's canvass reaches the guest | 6 of 20 | 0 of 20 |
| A second cut keeps it away | 12 of 36 | 0 of 36 |

Two tests that only replayed the cuts never showed it, since their halves refuse for having fallen so far.

**Cost.** Such an id is refused. No packet is added to a calm pass.

**Among over 128** a router now waits for its mixer's reply too. Such a circle is named over each link only by the end that picked it, so a router that nobody has picked, as any behind NAT, would hear nothing. It says so to one link in each epoch's last slot, and that link tells it.
That costs three bytes a pass for such a router, and a query from each whose mixer is late with its canvass. On `winner-dies` the worst half epoch took 66 to 97 packets with the wait and 63 to 93 without, in eight seeds.

**A guest that loses that one canvass** was still missed, and so was one whose side missed too few to canvass at all. Silence passed for good news.
A family goes unwatched only if a cut lay between the mixers while they met, and its mixer can tell: half of those that it asked were silent, or it knows of under eight.
Its receipts now say so. Its routers then ask the family every eight hops until they have its circle or the result, and give a doubt if none answers. The reply names the circle, so no packet can reassure a guest without telling it.
That also mends the lost canvasses of [1640](1640-record-left-with-a-small-site.md). It costs those routers about six queries, mostly in the pass after a cut or a crash of half.
More rounds of the canvass were not built, since a side that sends none gains nothing by them.

**Tests.** In `mixing`: `TestARouterThatHandsInToAnotherSideIsNotLeftOutOfItsOwn`, `TestARouterWhoseMixerOnAnotherSideFallsSilentIsNotLeftOut` and `TestARouterOfALargeSideWhoseMixerOnAnotherFallsSilentIsNotLeftOut`.

`TestAGuestOfALargeSideThatLosesItsCanvassIsNotLeftOut` and `TestRecordsAtASmallSiteThatLosesItsCanvassesAreNotLeftOut` were expected failures.

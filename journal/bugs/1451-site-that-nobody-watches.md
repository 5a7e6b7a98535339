# 1451: a site with its own executors is left out when its go-between fails

Status: fixed. [1453](1453-go-between-without-a-roster.md) has what remains, and the roster's present form.

**Found by** the model that traced [1320](1320-one-way-offers-raise-the-count.md) and [1450](1450-pair-behind-a-mixer-with-an-heir.md), by making their site larger. It has not been seen in the swarm.

**Cause.** The audit follows wills. Five mixers that are each other's executors are watched by nobody else, and only their partners know of them. If that is one mixer and it fails, the rest seal without the site's terms. All share one token, so the canvass sees one circle.

**Fix** (`mixing/roster.go`). Each mixer stands for one of 64 bits. Exchanges collect the bits of all who have mixed. Sketches collect those of all who have reported, and of their wards. A mixer that is about to trust a sketch which lacks a bit reports an infinite term.

| Wrong counts in 30 seeds from 38000 | Before | After |
| --- | --- | --- |
| A site of five, a core of seven, and a go-between that gets an heir | 18 | 0 |
| A site of five that hears a core of five, and a go-between that has cleared itself | 17 | 0 |

With a go-between that works, 29 of 30 passes are answered before and after.

**Other options,** worked out on paper only.

- Naming partners to the executors, as wards are. Every pass of a small mesh would send more copies and audit more families.
- Having each attempt prove anew that a chain of round trips leads to the token's owner. That helps only if there is a further attempt.
- Adding up the tokens in the seal. After an heir, the core's tokens add up to 1 by themselves.

**A mistake.** The first construction also dropped the canvass, which counts as a message among mixers. These two rows came out the same, but [1452](1452-go-between-fails-early.md) seemed three times as likely.

**Cost.** No packets, and up to nine bytes in each swap of halves or sketches, where the last count is at most 640. Swarm scenarios of up to 60 routers, on seeds that guided nothing, had no wrong answer on either build, and the rule never fired:

| Scenarios | Answered before | After |
| --- | --- | --- |
| 78 from 3800000 | 92.5% | 92.5% |
| 85 from 2000003800000 | 85.1% | 85.1% |
| 94 of homes, from 8000003800000 | 78.5% | 78.4% |

Together with the fix of 1452, and on a later protocol, those three sets went from 91.9%, 85.0% and 78.4% to 91.7%, 85.6% and 78.6%, again with no wrong answer. The rule fired for two candidates, both hopeless already. The same four homes recover too slowly or refuse too much on both builds.
On the bad day with a crash, at seed 38100, both fixes cost 1.2% more bytes among 3 routers, 6.8% among 30, and 1.1% among 200.

**Tests.** `gobetween_test.go` in `mixing`.

# 607: a site was left out while its last path was no link

Status: fixed.

**Found by** the model that mended [606](606-site-loses-direct-paths.md), in the simulator. All paths of a few routers but one fail, and the rest serve an exact count without them. Other sizes of site showed it far more often than the first report, and some for several ids running.
Large sites and meshes are still open, as [730](730-large-site-left-out.md).

**Causes,** from the simulator's packets. The search for the last path leaves the same evidence as a cut.

- Its unanswered probes proved a dead line, and the winner that the site elected meanwhile proved another side.
- It ended once five routers of the site had answered.
- A reply over the last path made no link, if the winners were still the same or the gateway had ten links.
- The link was later renewed away: the one place for a gateway had gone to a neighbour that named a dead link.

**Fix.** A troubled router looks for an outlet, a peer that answers and has a working link which does not. It keeps that link, takes no turns, and for four passes has the far mixers refuse a count that has fallen. No verdict changes.

| Wrong runs, with the paths failing at random moments | Before | After, on new seeds |
| --- | --- | --- |
| A site of 1 among 48, `turn = 8` | 30 of 80 | 0 of 60 |
| Of 2 | 24 of 200 | 0 of 60 |
| Of 4 | 4 of 200 | 0 of 60 |
| Of 8, at 2% loss | 49 of 200 | 0 of 60 |
| Of 16, at 2% loss | 33 of 80 | 0 of 60 |
| Of 4 among 200 | 11 of 20 | 0 of 10 |

**What failed.** Each draft found outlets that were none, or of no consequence.

| Draft | Result | Rule now |
| --- | --- | --- |
| Trust the table's silences, and any link that a peer names | 1.3 points fewer answers on the swarm | The trial asks other contacts afresh, and only working links are named |
| Report any number of outlets, in every troubled pass | Under churn, routers that always reach few refused most ids | Only a few outlets, and only for four passes |
| Any router may look | `full-hubs` answered 50% for 98% | It must once have reached a third of the mesh |
| So may one on a lossy line | `lines-turn-lossy` answered 83.9% for 85.3% | It does not, which gives 86.1%. The cost below was measured without this rule |

**Tests.** `TestASiteWhosePathsFailJustBeforeAPassIsNotLeftOut` and `TestTheSearchForALastPathDoesNotPassForACut` in `internal/protocol/mixing`, with 4 and 9 wrong seeds before.
On real processes the script of 606, with sites of one and two, had no wrong id in 25 trials. Nor had it in 26 before the fix, so that shows nothing.

**Cost,** together with [731](731-one-way-site-left-out.md). 400 scenarios of the swarm answer 85.0% for 85.3%. The real day at 200 routers and 40 s answers 98.8% for 99.1% over 20 seeds, which is three ids, and sends 714 B/s for 697. Two drafts were lower too, on other seeds, so that may be no chance. Two short runs at 3,000 are unchanged.
Without their turns, the leaves of [340](340-linked-leaves-withhold-the-means.md) leave 285 of 288 ids answered, for 161.

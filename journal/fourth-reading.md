# A fourth independent reading

A model that wrote none of them read the changes after `7dd1ba56`, against the promises. All runs are simulated, with seeds from 47000.
But for the fixes of 1367, 1368, 1480 and the checker, those changes are not in release `b1624841`. They [landed afterwards](choosing-among-mends.md#what-landed).

## Faults found

| Bug | Where | What |
| --- | --- | --- |
| [1620](bugs/1620-bridge-silences-a-shrunken-mesh.md) | New, with bridges | A site of six silences a mesh of 40 that has lost three |
| [1621](bugs/1621-pass-after-a-heal-omits-a-router.md) | In a patch only | A minority's pass after a heal gives a wrong count |
| [1622](bugs/1622-a-queue-hides-a-one-way-cut.md), [1623](bugs/1623-late-pass-outlasts-a-one-way-cut.md) | Already at `7dd1ba56` | Among starved routers, some are counted across a one-way cut |

With the last two mended, `4ac75146` was right in 800 further runs of one-way cuts and of full or starved cores, and overlooked nobody. A second model read those two mends, and found that they only withhold.

## Can a change give a wrong answer?

| Change | Finding |
| --- | --- |
| Stalled routers search before they doubt, and their late records are out (1240) | No way found. In 600 runs, most of a site behind one path paused around its search. The same two were wrong before and after, and one other with bridges too: seed 47257. 200 runs on stalling machines with further faults were right |
| A rival behind a queue (1560) | It only turns out into doubt |
| Tardy processes, and the longer wait for executors (1412, 1581) | No way found. 320 runs on full or starved cores, most with a cut, loss or a crash, were right and overlooked nobody |
| 369, 1543, 1580 | They only add probes, copies and doubts. Read, not played |
| Bridges, rosters, and refusing a late fall | They add infinite terms, so they cost answers and do not mislead |
| A mixing that stands still, and spread calls (48) | The bound rests on neither a calm mixing nor prompt calls. Read, not played |
| 1367, 1368 | No way found. Read, not played |
| Abandoned writes (1480) | Sound by reading. The docs' `curl` and the project's client wait for the reply, whose bytes are the same. A script that hangs up without reading now loses its write, which was never confirmed |
| Trials only among up to 640 | It never turns a verdict into in, since a trial counts only for a router that is not. It also ends trials at a router that knows no size yet, which is why `6f7ece46` gave the test one. That test is as strict, but nothing tests the limit. It is a rule that switches on size |

## Tests and the checker

| Change | Verdict |
| --- | --- |
| 1080 | Stricter, in both judges |
| 1369 | Changes only a tie, as the promise allows. Its twins still convict |
| 1370 | Looser, as the promise allows. Its floor is the least size that shows a shortfall, which can be up to 2.5% under the recent most less all leavers |
| 1380 | Looser, and the promise's own words. It would also excuse a protocol that told routers behind NAT too few addresses |
| The tests of 1480, 1367 and 1368 | Replaced by stricter ones. That of 1480 reverses one case: an abandoned write is now dropped even if nothing has overtaken it |
| The simulated test of 1369 | Ten seeds for up to 1,000, which shows little. The built history in `check` makes up for it |
| The expected failure of 369 | Replaced with cause: it asked for one mend, and the new tests grade the count |
| 732 and 1412 became ordinary tests | As strict: the same seeds and limits |
| `TestBridges` | It has no floor, and so misses 1620 |
| 370 | **Restored** to 40 seeds, which pass at `00d46788` and `4ac75146`. At the first, the worst refuses 3 of 16 ids, for a limit of 4 |
| 42 | **Still looser.** At `00d46788`, 2 of the old 30 seeds refuse, and none is wrong. The minority of 89 loses two calm ids in seed 1, and the majority two in seed 29. Neither was traced. The test mostly passes a rate of one seed in four |

## Is no fix possible?

| Bug | Ruling |
| --- | --- |
| 1 | **Agreed:** no protocol makes the chance zero. Its size is another matter, and rightly stays open as 1540 and 1541 |
| 369 | **Agreed,** for a router that knows no address which it can dial |
| 1220 | **Not agreed as argued, but its answers are right.** The histories are alike, but the promise says "may serve", so never serving would be a fix. None is needed: see below |
| 730 | **Not shown.** A patch mends a part of it |
| 732 | **Not shown.** The entry itself says that the promises allow refusing every late fall |
| 1453 | **Not shown.** Two of its three cases come from the roster's chosen limits. In the third, mixers could refuse while releases differ |

**1220 is the checker's fault.** Routers that know no address of each other are separate sides, so the router was cut off alone. The checker has had that rule since [1022](bugs/1022-checker-counts-a-stranger.md), but the simulator follows addresses only among up to 1,000 hosts.
With that limit at 4,000 and nothing else changed, it passes the test's history, and also the one in which the 20 come back with the router. Joiners whose contact is that router were not played; by reading, it is then in company and refuses.

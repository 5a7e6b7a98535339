# The recorded check

Do real processes keep the promises while they fail under load? A model that wrote none of the code recorded what clients sent and got, and judged the record.
It found no lost write. Three answers left out running routers, all on saturated cores; no answer was wrong on cores with room.

## Method

[recorder/](recorder) has `record.py`, which needs root, and `judge.py`. They share nothing with the audit or the lab. Paths lose 1% and have no delay.
Clients poll every router's newest and recent answers 6 or 16 times an epoch, and keep writing new records and reading them back. One router has 10,000 times the usual uplink.
In meshes of up to 64 each router is a category value of its own and its record has a version, so an answer shows who is counted and with which write. Larger meshes, which take turns, are judged by 16 regions and their bins.

*Homes* are network namespaces: seven open routers, then masquerading gateways whose LANs are all 192.168.1.0/24. Most gateways also run a node. In *flat* meshes half are behind a firewall.
`falsify.py` altered a clean record in six ways, and the judge rejected each. Its rules for labels and sides were not tested that way.

| Promise | Check | Scenarios |
| --- | --- | --- |
| 1: exactly the routers up and connected, with the record held at the end | Who must and may be in, from the recorded faults and the blurs | All; `chaos` kills, stops, wipes, pauses and cuts, one way too |
| 2, 3: tolerances and bounds | Counts, sums and bins always; means, variances and fractions where the set is known | All |
| 4: two epochs | Coverage, and no reply after its expiry | All |
| 5a: a confirmed record survives | Read back before each write and after each start, also after a kill in mid-write | All |
| 5b: own side only | Coverage as seen from the answering router; one `scope.side` for a router and id, and one set for a side | `chaos`, `outages`, `stalls` |
| The label | No fall says `whole`; set labels after a crash, `accept-losses`, a second crash, a restart of all, and a return | `label`, `outages` |
| Founding | Refusals before `found`; `partition` under `--expect`; a second `found` is refused; wiped hubs in a cut found nothing | `label`, `launches` |
| Back from a blackout | A marked reply is the mesh's answer, lacks the router, and follows the heal | `blackouts`, `chaos` |
| 6, 7: answers go on | The share of the larger side that serves each id in full; measured, with no floor | `outages`, `wave` |

## Runs

An answer is one router's for one id. Seeds are 92001 to 92032, and 1 for the first trial.

| Commit | Runs, with their routers | Polls | Answers | Confirmed writes | Ids that left routers out |
| --- | --- | --- | --- | --- | --- |
| 2e25cdd | `label` 40 twice, `chaos` 36, `blackouts` 30, `launches` 30 | 101,832 | 5,722 | 2,339 | 1 |
| e4c882c | `outages` in homes 200, `stalls` 200, `chaos` 30 twice, `blackouts` 24, `launches` 30 three times | 151,012 | 23,105 | 5,197 | 0 |
| fe2799a | `outages` 1,000, `stalls` 160, `label` 40, `chaos` 30 | 264,330 | 49,574 | 3,443 | 2 |
| d45d188 | `label` 40 | 31,258 | 2,667 | 743 | 0 |
| 5c5109e | `wave` 1,000, `chaos` 30, `blackouts` 24 | 127,765 | 24,254 | 1,770 | 0 |

5c5109e is the last of these, and its node differs from d45d188's in one rule for slow routers on sides of up to 16.

- `covers_this_router: false` was served 95 times, each as promised. No router served two sides for one id.
- Among 1,000 on three cores, a crash of a tenth, a region's cut and its heal lost no id, and a wave of reboots lost three. On six cores, at 5c5109e, such a wave lost none.
- Among 200 in homes, the crash and the wave lost no id, and the return of the crashed, the cut and the heal one each.

| Other checks | Commit | Result |
| --- | --- | --- |
| The 90 scripts of earlier finds | 2e25cdd | 86 passed. One was outdated (below). One failed while starved, and passed later. The two of stalls were stopped |
| The 88 without those of stalls | d45d188 | 87 passed, and one showed bug 921 |
| Eleven of the 90 | 5c5109e | Ten passed. That of bug 803 was stopped for time in its closing calm, at 290 and `whole` |
| The audit, seed 618657386: `blackouts`, `labels-9`, `start-in-cut`, `storage`, `region-lost` | 5c5109e | All passed: 3,770 answers, none wrong. `crashes` was stopped for time, and the rest were not run |

The outdated script forbade a router that is back from a blackout to serve the mesh's answer. It now allows only a marked reply, after the heal, that counts exactly the others. A second model checked that change.

## Finds

- [920](bugs/920-three-left-out-in-a-starved-reboot-wave.md): three of 1,000 routers were left out of two ids on saturated cores.
- [921](bugs/921-a-minority-lists-itself-as-a-past-loss.md): after a heal, a minority can list its own region as a past loss.
- No bug: at 2e25cdd one router of 40 was left out on saturated cores. Its own HTTP replies took 300 to 614 ms for 1.5 s of that epoch, where E/30 is 167 ms, so it was borderline.
- As documented, but surprising: under `found --expect 40`, a count of 12 said `whole`, since 28 more were `joining`.

**What went wrong in the check.** Five runs were starved by our own scheduling: three that shared two cores at 2e25cdd, and `label` and `stalls` beside a script of 290 routers at fe2799a. They refused over half of their ids, so they prove little.

## Not covered

- Promises 6 and 7 as stated: they need the real day's lines and many seeds. Nor delay, loss over 1%, wrong clocks, or over 1,000 routers. A minority's answers were judged, but not how many it gave.
- Power cuts: a killed process keeps the page cache. Nor old or cloned disks, revisions, keys or upgrades, but for what the scripts and the audit play.
- The label's hours, `since` and `joining`; answer age and traffic.
- The judge lets routers be in or out if they start inside a cut, and asks nobody to be in on a minority that holds such a router or has no open one.
- The crash of a tenth and the cut among 1,000, and `stalls`, were not repeated at 5c5109e.

## A rerun at 255143b

A model that wrote none of the code reran three plays, on cores about 20% busy. The judge checked promises 1 to 5, the label and marked replies after a blackout, and found none broken.

| Play | Routers | Seed | Polls | Answers | Confirmed writes | Served in full, of those due |
| --- | --- | --- | --- | --- | --- | --- |
| `chaos` | 24 | 93101 | 18,226 | 1,553 | 417 | 1,418 of 1,447 |
| `blackouts` | 20 | 93102 | 14,247 | 1,232 | 349 | 1,158 of 1,177 |
| `launches` | 20 | 93103 | 2,386 | 160 | 56 | 120 of 120 |

The checker's own limit of 200 s ended `blackouts` after its 14 cuts, but before its closing check of `whole`. The judge lists three routers as `DIED` there; they exited with 0 at the moment of that SIGTERM.

**Not covered: all of the new features.** That is percentiles, `trim`, `min_group`, `privacy withhold`, linear models, `backup`, `restore`, `?after=ID` and `ask`.
The checker's mesh file gave `min_group` twice, so its nodes rightly refused to start, and time ran out before a second try. Nor were promises 6 and 7, security.md, or the rest of api.md and cli.md checked.

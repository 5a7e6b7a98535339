# 1083: three results overlooked a router, and none was served wrongly

Status: two were false alarms, and the checker is mended. The third is fixed. Built on purpose, it gave wrong answers.

**Found by** a model tracing the three further seeds of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

| Seed | What happened |
| --- | --- |
| 8000000509505, 8000000523025 | A cut began during the hand-in, so the smaller side's mixers held records from both sides. The checker held their result to the side of its lowest-numbered router, which was the larger. It now tries each side that the result has a router of. This list fails no run |
| 8000000522160 | Mixer 11, behind a gateway, had two executors, 9 and 0, and no other partners. All three were out of the third attempt. Mixers 4, 5 and 8 sealed a finite bound that left out 11 and its router 10. It covered the four records of 9, and so was far too wide to serve |

The second broke a stated assumption, that a family with under four executors is known only to its partners. Here it failed with no crash or cut, among 12 routers in homes.

**By construction.** One of eight mixers meets and swaps with only one to three others, which crash. They get heirs, the next attempt is exact, and it lacks that mixer.
If the mixer lives, its canvass stops the pass. If it fails too, or that word is lost, the rest serve a count that is one short.

**Fix** (`mixing/short_wills.go`). Executors watch such a ward, and name it to their own executors until those confirm that, in a new field of `Copied`. A mixer without any executor is named by its partners.
Among many mixers a short will mostly belongs to one that then gave up its turn, so an executor that knows eight or more names it only once a copy or a record has come.

| History, 40 seeds each | Wrong before | After |
| --- | --- | --- |
| The mixer and its one executor crash at once | 19 | 0 |
| One after the other | 40 | 0 |
| It crashes with one of two, and the other lags | 39 | 0 |
| Its one, two or three executors crash, and its canvass is lost | 40, 40, 13 | 0 |
| The same with one, among ten mixers | 10 | 0 |
| The same with no executor, and one partner | 25 | 0 |

**Mistakes.** The first histories killed the mixer before the epoch's end, which is a blur, so hardly any seed was wrong. The first draft ignored the confirmation, and three routers sent 37% more.

**Cost.** Three routers send 1% more. An executor of an earlier release confirms nothing, and gets up to 24 more copies in a pass.
No family was named at all on the real day with 5,000 routers, on the four bad days with 10,000, or on full machines.
Together with the fixes of 1200 and 1220, 1,436 new swarm scenarios of up to 30 routers, from offset 3201000, answer between 0.2 points less and 0.6 more in each of five families. One was wrong, with them and without: [1340](1340-strain-of-a-pair-drains.md).

**Tests.** `short_wills_test.go` in `mixing`.

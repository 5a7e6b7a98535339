# 1083: three results overlooked a router, and none was served wrongly

Status: two were false alarms, and the checker is mended. One is open, within a stated assumption.

**Found by** a model tracing the three further seeds of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

| Seed | What happened |
| --- | --- |
| 8000000509505, 8000000523025 | A cut began during the hand-in, so the smaller side's mixers held records from both sides. The checker held their result to the side of its lowest-numbered router, which was the larger. It now tries each side that the result has a router of. This list fails no run |
| 8000000522160 | Mixer 11, behind a gateway, had two executors, 9 and 0, and no other partners. All three were out of the third attempt. Mixers 4, 5 and 8 sealed a finite bound that left out 11 and its router 10. It covered the four records of 9, and so was far too wide to serve |

The second is the [assumption](../../docs/protocol.md#why-the-bound-holds) that a family with under four executors is known only to its partners. Here it failed with no crash or cut, among 12 routers in homes. It would give a wrong answer if the rest of such a family held too little to spoil the bound. Not tried: having executors name such wards to their own executors too.

**Test.** None by construction.

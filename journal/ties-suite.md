# Does all that the flood passes also pass on ties?

Not yet. Ties had hardly run on real sockets, and the simulator's tests never whole.

## Real processes

At `4cd02df` every package outside the three simulations passed, but for a leftover test file of the flood's that did not compile.
At `f0453e6`, 88 of 92 scripts passed, ten at a time on four cores. Two of the four are new ones for bugs 620 and 975.
The other two are `wrong-clock-minority-stops-answers`, whose relay ran up to 0.4 s late, and `unset-boot-wipes-month-columns`. Played once more at `fbb6588` with nothing else running, the first passed and the second failed. In both failures the columns survived, but the month's first point had become a later answer's, with a count of 2. The flood at `85ed894` passes it, in one run.

## Wrong counts in the simulator

All had routers behind NAT. The flood gave each router several links that beat both ways, and a guest has one home that only replies.

| File | Wrong at `f0453e6` | At `fbb6588` | Cause |
| --- | --- | --- | --- |
| `slow-and-lossy-hub` | 6 of 5,000 | 0 | 1, and 2 in one seed |
| `joiner-behind-a-slow-hub` | 7 of 5,000 | 0 | Looks the same; no packets were traced |
| `only-dead-contacts` | 3 of 200 | 0 of 400 | 3 |
| `joiners-outlive-the-open` | 1 of 64 | 0 | 3 |
| `wiped-with-a-hidden-seed` | 1 of 20 | 0 of 40 | 4 |

1. A guest sent two doubts in three to hubs that it had only heard of, even if they had never answered. It now skips those that owe a reply. With that and the surveys, the first file had 0 wrong and the third 1 of 400.
2. A bare request to any link passed for a young router's. A lone mixer then thought that it had met its side, and served a count of 1. Only seed 2646 at `f0453e6` showed it, so this fix has no test.
3. A joiner's checks of whether it can be dialled went to such hubs too, so nobody passed its address on. They now go over working ties.
4. A wiped guest heard nothing but invitations, which are sealed for its old process. Its home now calls it three times, at three beats for each lost guest behind NAT.

Other changes between the two commits redrew the seeds, so the small samples prove little.

## What is left, in order

1. `only-dead-contacts` once had a guest crash before news of two joiners reached it, and count only itself afterwards. That no longer shows, but nothing was aimed at it. A hub tells a guest its news once, unacknowledged.
2. `TestRace/one-cut-from-a-hub` missed its floor of 92% in 3 of 64 seeds. At `fbb6588` half do, with a mean of 91.3%. It was not traced; a proof now asks for three peers, and this router has one.
3. `a-side-returns-during-the-pass` answered 91.4% for a floor of 92%: one of the eight that return has no proof of the cut. `few-open-routers-left` refused a calm id in 1 seed of 200, and `overload-passes` answered 8% for 30%. All three are from `f0453e6`. `lines-turn-lossy` has since gone from 80% to 86%, for 85%.
4. Run everything again on the merged engine. The swarm's tests, `TestOpen*` and `TestAnsweredShare` were not run at all.
5. Expected failures still depend on seeds. That of 362 no longer showed, and it is not shown to be gone. That of 60 compares with 200 B/s, and should with 128. 642 was not looked at.
6. Restore the tests that [replaced-tests.md](replaced-tests.md) marks.
7. "Finding peers" and "Prepare" in `docs/protocol.md` still give rules of the flood's links, and `docs/performance.md` its figures.

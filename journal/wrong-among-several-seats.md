# Wrong answers among several seats

Wrong answers of seats in meshes of 24 to 3,000 routers were traced to their causes. All runs are simulated, with `--engine seats --epoch 48s`.
Any change redraws which seeds fail, so each names its build. [The rougher day](patches/a-rougher-real-day.json) is the real day at 2,000 with more drops, new addresses, slow lines and churn.

| Cause | Invariant | Shown by | A mend, and how far it was tried |
| --- | --- | --- | --- |
| A keeper that is appointed just before its fellows take over a bit keeps the old path, since a tag omits it. Searching routers end there | 1, 4 | All 4 wrong of 20 cuts at 1,000; the region's cut, seed 1, on 49cfef8e | It follows its fellows: 639607c9 |
| Replayed directions move a router to a ring of the past, and it comes back out | 5 | Swarm 950274 on 49cfef8e; 2700289 `--turn 3` on 639607c9 | Ignore an echo older than E/4. Ends the second |
| A lone keeper's pass proves it present, though 8 of its 9 routers were deaf | 5 | 2700057 `--turn 3` on 639607c9 | No proof from such a pass. Not tried |
| A keeper that is back from a dropped uplink draws its old callers into its ring of two, which is still kin | 6 | The rougher day, seed 1, on 639607c9 | `beneath` does not ask about kin. It would have stopped all five moves |
| A router that restarts behind a dropped uplink serves the mesh's last answer, from a neighbour | Promise 5a | The same, seed 3 | Not tried |
| A router takes its keepers' slowness for a poor line of its own, and its overdue entry is then out without a doubt | 3, 5 | The same, seed 4; 2701218 `--turn 3` | Late acknowledgements are no evidence. Not tried |
| A router that moves forgets that it was held, and is out for the pass whose outcome it missed | 4 | 2700782 `--turn 6` on 639607c9 | Out only if the ring is past that pass. Ends it |
| A router behind NAT takes another port of a host that it has dialled, or a peer of its last process, for a stranger, and becomes a keeper | 8 | 2700976 and 2700318 `--turn 4` on 3c47b1e7 | Leave the port out of the hash: 7 routers think that they are open, for 41, and the first ends |
| After a long cut the checker bars a router from the answer of the smaller side, though that took it in | The checker's, probably | 2701029 `--turn 3`, 2700757 `--turn 6` on 639607c9 | `view.lends` asks about size only for short cuts. Ends both |
| A joiner whose seed and keepers die at once answers for itself | Undecided | 2700540 `--turn 4` on 3c47b1e7 | |

With the second, fourth and seventh mends, 330 swarm scenarios of 24 to 120 routers (`--turn 4`) had the same 3 wrong as 3c47b1e7, and 83.0% answered for 82.9%. So **no gain in the rate was measured**.
That build had no wrong answer in 24 new cuts at 1,000 and 6 at 3,000. `cut-even` had none in 40 seeds with the first mend alone.

## Wrong guesses

- Seed 950274 does answer again. Its storm is replayed carries that are forwarded and replayed in turn, and it ends after the replays do.
- More drops and lossy lines alone showed nothing in 8 runs, nor did the real day at 50,000. The wrong scopes of the real day at 100,000 were **not reproduced**. The seventh cause would look the same.
- On 3c47b1e7 the seats tell the checker neither their doubts nor their sealed results, so it never lists a router as overlooked. Among thousands the doubts of others hide one. The rougher day's seed 4 and swarm 2700782 show only with that added.

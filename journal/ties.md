# Ties in place of the flood

**Not on main yet.** [patches/ties.patch](patches/ties.patch) is the whole engine, as one diff against `fe2799a`. All figures are from the simulator. On real sockets only the short tests of the daemon and the command have run.

## The problem

The flood decides who is counted. It is 45% of all bytes, and its verdict is made and then revoked by exceptions. After a tenth of 10,000 routers crashed, `612102d` answered 28% of ids.
A first trial of ties answered them all, with 30% fewer bytes. But it was wrong in 14 of 730 small scenarios, mostly where few routers join two groups. It failed at 95% NAT, and its busiest router sent 31 to 38 kB/s at 100,000.

## The design

"Who is covered", in the patch's `docs/protocol.md`, has it in a diagram and under 700 words. No rule of the verdict switches on size. Two rates of searching are shares of a side's total, so they fall with size.

| Room | Holds |
| --- | --- |
| `coverage/` | Spans and `Judge`, a pure function. A table of 17 histories, and a property test that no span overlaps a long cut |
| `overlay/ties.go`, `homes.go`, `search.go` | The overlay: a router asks one home, and a hub six hubs |
| `overlay/claims.go` | Spans to the root, which prove "in" |
| `overlay/silence.go` | Unanswered asks, which prove "out" |
| `overlay/bridge.go` | Indirect probes, and bridges |
| `overlay/invariants.go` | What the simulator asserts of every node at each poll |

Four rules are new since the trial.

1. **Silence proves nothing until the silent peer says that it was calm.** A router logs its unanswered asks. When replies come again, it asks those peers since when they have run without trouble of their own. It takes 24 such asks to be out. That closes bugs 369 and 1, where the peers had paused.
2. **A cut is tested by indirect probes.** A router that has lost a hub and about half of its contacts asks the rest to try that hub. If one gets through, both become hubs and keep their tie. The group that reaches fewer stops mixing, and its records are carried hop by hop. The same rule serves 95% NAT and chains (604).
3. **A new process takes its first peer's past.** Both are on one side of any cut in force, so its spans stay true, and it can mix and judge at once. No stand-ins are needed.
4. **A side that has met a larger one refuses the epochs that ended afterwards.** That was the wrong minority of the random cut at seed 6101, and the wrong `joining` after cuts.

Guests are spread by one rule: a hub with a fifth more than its ties' mean, plus four, sends askers on to the least loaded of four.

## Options, and wrong guesses

| Tried | Result | Now |
| --- | --- | --- |
| The trial's 16-bit names of sides | Two sides share one, once in 32,768 | 48-bit ranks, 32-bit names |
| 24 asks in vain are proof, as in the trial | Wrongly out whenever the asked had paused (369) | Calm witnesses: 0 wrong in 12 seeds |
| Three distinct witnesses | Routers behind one hub were doubted after each blackout | Asks are counted, not peers |
| Log every probe alike | Sweeps flushed the log: 4 to 18 doubts an id at 4,000, and 16% answered | Asks to strangers are dropped first: 0.5 doubts in 10,000 |
| Any silence marks a line as flapping | Good lines looked faulty after a crash, and mixers ran short | Only a proven one |
| Each hub of a smaller side gives way | A healed minority dissolved, with 290 doubts | Only one that is alone, or among few on a bad line |
| Volunteer unless a hint names a mixer | Stale hints went round in loops, and left no mixer | Only a tie's own word counts |
| Reach is the count of live contacts | Healthy routers took themselves for remote | A gateway must surely reach 1.5 times what the router may |
| A hub stands in for a guest that is stuck | More rules, and no more answers | The record is carried |
| A stuck mixer objects in its own circle | Every id refused after a crash | It only answers a canvass so |
| Young routers do not mix | 10% answered after the hub of an all-NAT mesh restarted | Rule 3: 100% |
| Young routers' claims stand for a record | A storm at launch | They must have run for the epoch |
| Results are stamped by whoever forwards them | Another side's answer was served | Only by a router that agrees with the stamp |
| Back off on one slow round trip | The proof of a blackout was throttled | Only if no quicker one overtook it |
| Blame a line by its last round trips | A pass's queue made all lines look slow: four overload scenarios answered nothing | The least over four slots, against the peers' |
| Invite guests without telling them their wave | All submitted at once: `storm` answered 69%, `slow-passes` 67% | 96% and 89% |
| The usual turn after a queue | Twice the flood's mixers, whose passes brought the overload back: 8 to 38% on slower machines | About 24 mixers for 16 epochs: 38%. One epoch was too short, and oscillated |
| Hubs end their terms in an overload, and asks wait for the budget | Spans broke, and cost two more ids | Hubs stay, and one ask in E/30 is owed: 46% |
| Forget loss whenever replies are late | A slow line that lost 50% reckoned 2%: `ten-slow-and-lossy` answered 84% | Only if its peers are slow too: 92%. Asking without waiting: 100% |
| A proof may be as short as E/60 | A line that loses 50% loses such a burst by chance, and the contract asks for E/12 | E/12 on a weak line. The contract's three peers are still not required |
| News rides on replies only | A router behind NAT never heard of two joiners: 2 seeds in 100 wrong | Guests are told: 0 |
| Routers that boot together are a side like any other | They left out older ones met E/30 later: 7 seeds in 100 wrong | One that young belongs to both, and both refuse: 0 |
| Any peer that answers is a tie | Routers with another mesh file joined the overlay, and were never told so. Only a test on real sockets found it | A beat has a byte of the file's digest |
| Terms of six passes | The busiest of 8,000 sent 6.3 kB/s at turn 64 | Four, and 24 passes between starts |

## Results

The scorecard at 10,000 and `--epoch 40s`, seeds 8100 and 8101, before the paced hand-in was merged. Ids answered in %, and none wrong:

| Day | `612102d` | Trial | Now |
| --- | --- | --- | --- |
| Real | 100, 94.7 at 246 B/s | 100, 100 at 181 B/s | 100, 100 at 183 B/s |
| Crash | 28, 28 | 100, 100 | 100, 100 |
| Random cut | 35, 35 | 98.2, 97.6 | 97, 97 |
| Reboots | 12, 24 | 100, 100 | 100, 100 |
| Region cut | 46, 42 | 93.6, 93.6 | 89.3, 89.4 |

At 100,000, three epochs: all answered, 190 B/s, the busiest 16.6 kB/s (trial 30.9), and 93% of borderline routers counted.
In 1,560 scenarios of the swarm no count was wrong. Three served another side's answer, as the flood does on the same seeds.

## Open

- **Overload is worse than with the flood:** `slow-passes` 67% against 100%, `storm` 69% against 94%, `overload-on-slower-machines` 15% against 54%.
- `internal/protocol` has about 16,900 lines, not 12,000.
- Some tests of `internal/lab/sim` and `mixing` fail. Bug 730 still shows.

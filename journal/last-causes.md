# Six faults that CI's seeds found after the rules had changed

**The problem.** Every change to the packets redraws every simulated run. CI plays some 3,000 seeds, so each change turned up one to four new failures. Each was traced to its cause.
The rates below are of one change by itself.

| Symptom | Cause | Change | Before, after |
| --- | --- | --- | --- |
| Two routers behind a one-way cut served the other side's answer | They had chosen each other as executors after the cut. Each then held a receipt, and took it to mean that *any* result had counted it | A mixer with under three executors has no heir, so its receipt speaks only for its own result, or one from which nobody is missing (`03bd970`, `eac7830`) | 19 of 60 seeds wrong, 0 of 60. It costs 1.4 points of answers there |
| The same among 16 or 40 | A whole family was behind the cut | If 2% are missing from a fetched result, a receipt no longer excuses a silence (`500b8e1`) | 7 of 60 and 6 of 60, 0 and 0. At most 0.4 points |
| A router of a side of 40 was left out | A pass that could not end spent its budget on offers. It then sent one probe in half an epoch, though others answered it all the while | A search that the budget holds up still gets three probes a slot (`837da8a`, `4d5e0e1`) | 1 of 64, 0 of 64 on the same seeds. No rate on new ones |
| A poor line before the epoch was taken for a dead one | Only beats counted as "something came", and late replies did not | Any reply counts (`940aa81`) | 1 of 400 new seeds, 0 of 400: too few to prove it |
| A blackout of 3 s cost a mesh of three an id, with 26 s to spare | Of two mixers neither enters the seal without the other, and only one that had entered could begin another attempt | One executor cannot inherit, so its ward may go on (`af7121b`) | Two routers with blackouts answer 96.41%, then 96.45%, in 1,500 seeds; three, 99.11% both times |
| A router could not reach the only mixer | Among four there is no stranger to show a router its NAT, so it mixed | A link has the mixer probe that router (`f1931e9`) | **No gain that could be measured:** from −0.06 to +0.13 points in seven families of 1,500 to 3,000 seeds |

**The last two are weak.** Their causes were seen in traces, and each makes one of CI's seeds pass. By rate neither earns its place, since the situation is rare and the stand-in already mends the second from the next id on.
If either gets in the way, take it out and expect `stale-contacts-on-disk` or `checker-address-change` to fail on one seed. Both cases failed 1 to 5 new seeds in 1,000, mostly by slow recovery.

## Wrong guesses

- The hidden mixer was first blamed on the order of volunteering. It had not volunteered: three checks through peers that it had dialled had made it think itself able.
- `983ae9a`, which forgets a mixer that asks for a reservation, was taken out when a bisection showed that it had redrawn one failing seed. Without it another seed failed, with no mixer at all, and the rate was 0.3 points worse. It was put back.
- Letting a pair begin another attempt did nothing at first, because mixing also demands that the last attempt had let the mixer in.
- The first rule on receipts refused any fetched result to the routers of a mixer with few executors. Three routers of a minority of 200 then had no answer, though nobody was missing.

## What the doubts cost

The real day with 10,000 routers and a 40 s epoch, on the same 24 seeds (200 to 223) and 648 ids:

| | Ids lost | Answered | Age p99, mean of the seeds | B/s |
| --- | --- | --- | --- | --- |
| Before the verdict | 1 | 99.81% | 33.6 s | 227 |
| `eac7830` | 14 | 97.82% | 39.4 s | 229 |

Runs at 30,000 and above had hidden this, since one doubt matters less there. Four of the 14 were traced, and all had one cause: a router without company in the two slots before the epoch, which had heard something in them.
That is either a poor line, which must be counted, or a cut that reaches into the epoch, which must not. It is doubted, and one doubt in a small region makes that region's figure too wide.
How much of this is due to `940aa81` was not measured. Two ways out, of which [the first was built later](cheap-doubts.md):

- Hand in *when* company came back. If that was within E/30 of the epoch's start, both histories allow the router in.
- Make a poor line in the E/6 before an epoch a blur. That changes the promise.

## Left

- The swarm at `eac7830` had 27 wrong scenarios in 24,025, and at `af7121b` 35 in 24,208. Nearly all leave out a connected router, and none was traced. The 27, for `tidepool-lab sim swarm:SEED`:
  4000022, 4006128, 4012004, 4026186, 4038052, 4044135, 4046139, 4052194, 4064187, 4080071, 4084144, 4086184, 4094082, 4098030, 4098074, 4140174, 4142027, 4148005, 4154133, 4154189, 4164072, 4174167, 4176192, 4182014, 4214155, 4220072, 4234016.
- A family behind a one-way cut still trusts its receipts if the side is under 2% of the mesh, or if joiners make up the count.
- In a new mesh of two routers that both have blackouts, the first epoch was wrong in 3 of 1,500 seeds: a router served a count of one that was not itself. It was not traced.
- The scenarios `overload-passes` (up to half of new seeds), `joiners-meet-a-member-briefly` (a quarter) and `clock-fast-few-left` (one in seven) pass with their own seed and fail others, nearly always by refusing.
  A change that redraws them can turn CI red without being at fault.

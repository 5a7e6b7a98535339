# Reach among seats

How do routers stay in one ring when some pairs cannot talk, or few are left? All figures are from the simulator, with epochs of 48 s.
The engine changed between the rows, so only figures in one row compare.

## What was built

| Rule | Where | Before | After |
| --- | --- | --- | --- |
| Whatever should be answered goes by a carrier once the direct path stays silent: entries, syncs, offers, renewals and the calls before a takeover. It replaces the client's own rule | `overlay/ways.go` | `cut-pairs` 0% at 1,072 B/s | 100% at 368 |
| A router with few contacts learns any address that it hears, in place of those that send a Find. The first reply to its search gives it more | `Net.Hear` | `moves-far-apart` 12% | 100% |
| Repeats leave 24 packets of the budget to the search. The control is any router heard, and is called first | `overlay/line.go` | A tenth of 1,500 cut off, 6 seeds: 91.4%, none wrong | 92.4%, one wrong |
| A search asks again the last 8 routers that it has heard | `seat/search.go` | A twentieth of 3,000 cut off, seeds 4 to 6: 5,288 wrong answers | 150 |
| Each router that replies is tried once as a carrier, and a keeper without an acknowledgement calls contacts | `Client.TryThrough` | 38 files with blocked paths, 4 seeds each: 96 runs wrong | 90 |
| A carrier that needs a carrier hands the payload on, up to five | `overlay/carry.go` | The same: 90 runs, 86,364 wrong answers, 73% answered | 44, 8,955, 87% |
| A search calls kin only in its first 6 rounds, so the budget covers every contact | `seat/search.go` | Two of 400 behind a dropped uplink: 4 wrong | 0, in that one seed |
| A keeper without proof that strangers can dial it gives way. Among three, all keep the seat | `seat/choose.go` | `tiny-3` 98.1% at 149 B/s, `tiny-2` 96.9% at 93 | 100% at 252, 94.8% at 244 |
| A keeper whose clock is disputed gives way, and is not chosen | `Desk.Mistimed` | Two of 20 clocks 10% slow, worst of 18 seeds: 79% | 97% |

The third to the eighth together, beside the commit before them:

| Runs | Before | After |
| --- | --- | --- |
| A twentieth of 3,000 cut off, seeds 4 to 6 | All wrong, in 8,447 answers | None |
| The real day among 3,000 | 100%, 7.4 s, 114 B/s | 100%, 7.4 s, 112 B/s |
| `bad-days/crash` among 3,000 | 97.3%, 118 B/s | 97.3%, 115 B/s |
| `bad-days/region-cut` among 3,000, 16 seeds | 85.4%; a side lost an epoch in 4; about 196 B/s | 84.1%; in 5; about 213 B/s |
| The swarm from seed 600000, 707 meshes | 11 wrong, 86.2% answered | 13, 86.7% |
| The same with `--turn 10` | 20, 87.8% | 19, 88.3% |

Seeds 4 to 6 are those that were traced, so they flatter the result. The swarm shows no gain beyond its noise: few of its seeds block paths.

## Why a small side lost routers

The traces showed two ways to starve. A keeper spent every packet of its refill on offers and syncs to the dead, so it never sent a Find,
never had a prompt reply, and never believed the silence. Its 60 routers kept it as their lead for two epochs.
And a router called 250 contacts in 7 s, heard five that had no seat yet, and forgot them. It then called two contacts a second, of which one in 50 answered.

## What failed

- **A carrier after two lost packets, kept for E/4.** `loss-30` among 3,000 rose from 195 to 254 B/s, and `cut-pairs` took 688. With four straight tries first, and twelve before a carrier is preferred, they take 201 and 368.
- **A reply that is too late to read as proof of company.** `replies-to-one-take-seven-epochs` kept its 74 wrong answers, so the rule went again.
- **One carrier.** I took it to be enough for a site. Those that were traced need two: one to the gateway's neighbor, and one from there.

## Open

- **Sites and chains.** A router whose paths have just failed needs a pass or more to find the one that is left, and the ring settles without it meanwhile. Most of the 44 runs are probably that.
  Paths that fail one way (`site-hears-the-rest`) were not traced.
- **A line that delays replies by most of an epoch.** Its routers answer for themselves. This was not mended.
- **A router whose line was down as a small side parted** has no budget left, and may take over E/4 to find that side. It was left out once among 1,500, and in some seeds among 3,000 before the last rules.
- **The proof that strangers can dial a router never expires.** One that has since gone behind a firewall is reached through carriers, but keeps its office.
- **A mesh of two** loses 5 ids when one restarts, and its floor allows none.
- **A dark router's search** costs what it did. For a router behind NAT, darkness looks like a side that holds 5%, which needs every contact called.

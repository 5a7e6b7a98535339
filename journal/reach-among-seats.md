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

The rows about carriers have since been replaced, as follows.

## Routes that a round trip has proved

With carriers drawn anew for each packet, 49 of 140 runs of the 35 histories with blocked paths were wrong. About a third missed one id, since the last path was found after the close.
In the rest a route of two hops, or a path that works one way, flapped until the ring split. The rows add up, on four seeds from 220000 or 220010, which guided the work.

| Change | Wrong of 140 | What it cost |
| --- | --- | --- |
| A Carry names its whole route, and the reply goes back along it. The last carrier hands a search on to a trunk, or keeps it until it has one | 12 | 893 B/s in those runs, from 537 |
| A sweep: a router asks all contacts at once for a way | 7 | `loss-30` among 500: 1,588 B/s, from 268 |
| Only a router without a receipt sweeps, and a straight message ends a route | 7 | 551 |
| The sweep carries the entry, from the fourth try. Patience follows how often the router's other paths need a repeat | 0 of 210, with the receipts that came meanwhile | 455 |
| No sweep above 256 routers, nothing extra on a line that needs many repeats, and no route is taken for a router that has answered straight | 0 | 258 |

On new seeds 0 of 105 and 3 of 175 were wrong. Those runs answer 94%, from 85%. The swarm from 2200000 was wrong in 6 of 703, beside 3 without the change: it seldom blocks paths.

Three mends followed:

| Change | Before | After |
| --- | --- | --- |
| A carrier takes the copies of one search once, and a keeper opens one | Three swarm seeds with queues on most lines did not end: each copy walked on through eight carriers, and each arrival was acknowledged | They end, at up to twice the bytes that they took with blind carriers |
| A sweep counts as one call in vain | It passed for 60, so a connected router excused itself: `lines-turn-slow-as-a-mixer-crashes` wrong in 3 of 5 | 0 of 16 |
| A lasting route counts as a sign of a clear line, and the limit is a loss of 30% | Three histories at 10% loss: 14 of 75 wrong | 5, and 4 on new seeds |

## Homes

Routers that nobody can dial kept seats, since they had taken a caller for a stranger. There were three ways: a neighbor whose packet the gateway handed back in, another port of an IP that had been dialled, and a mapping that an earlier process had left.

| The swarm of homes, up to 60 routers | Before | After |
| --- | --- | --- |
| A caller from the router's own IP is like a private one. From 8000000220000, which was traced | 14 of 460 wrong | 8 |
| The other two, with the last two mends above. From 8000000221000, 8000000222000 and 8000000223000, overlooked routers included | 10, 4 and 19 of 1,287 | 8, 8 and 7 to 9 |

Judging callers by their IP alone broke a mesh of two homes, whose gateways could then never be shown to be open: `gateways-move-in-turn` was wrong in 49 of 60 seeds, from 8.
The swarm did not show that. A router that has dialled at most three IPs now goes by the port too, and 2 of 60 new seeds are wrong.

## Slow lines

A site behind a slow line answered for itself for good, and its late replies could draw the larger ring's routers away. Now Directions that took over a pass are not acted on.
A ring does not settle while it has such replies from a larger ring, or from more routers than it has (`seat/late.go`). Only the reply to a probe can be read that late, so that has the size.
`large-site-behind-a-slow-downlink` went from 812 wrong answers to none, `replies-to-one-take-seven-epochs` from 74, and `site-behind-a-slower-downlink` from 522 to about 30, all before the first reply.
On 150 swarm seeds with pauses, delays or replays it costs 0.35 points of answers. Taking the size from Directions too cost 1.6, since a router that wakes tells of the ring that it fell asleep in.

## Why a small side lost routers

The traces showed two ways to starve. A keeper spent every packet of its refill on offers and syncs to the dead, so it never sent a Find,
never had a prompt reply, and never believed the silence. Its 60 routers kept it as their lead for two epochs.
And a router called 250 contacts in 7 s, heard five that had no seat yet, and forgot them. It then called two contacts a second, of which one in 50 answered.

## What failed

- **A carrier after two lost packets, kept for E/4.** `loss-30` among 3,000 rose from 195 to 254 B/s, and `cut-pairs` took 688. With four straight tries first, and twelve before a carrier is preferred, they take 201 and 368.
- **A reply that is too late to read as proof of company.** `replies-to-one-take-seven-epochs` kept its 74 wrong answers, so the rule went again.
- **One carrier.** I took it to be enough for a site. Those that were traced need two: one to the gateway's neighbor, and one from there.
- **Sweeping on silence alone.** Loss and overload look like blocked paths. A route found by chance made trunks, and trunks made more routes. The heavy replay then collapsed in 3 of 3 seeds, beside 1.
- **Guessing a gateway's door,** as its IP with the router's own port. It mended one seed, and 7 of 546 homes were wrong with and without.
- **Trying a new keeper by the carrier of a lasting route at once.** It mended the traced seed. 3 of 160 were wrong with and without, and `loss-30` sent twice the carries.
- **A doubt from whoever hears a stranded router** was not built as such. A doubt needs the record, and once the record travels it may as well go to its own seat. That is the sweep.

## Open

- **Sites at 10% loss or on slow paths, and very slow lines:** [4101](bugs/4101-seats-leave-out-a-site.md). Two groups of one size behind a slow line both answer.
- **Homes** are wrong in about 2% of their swarm. A gateway whose port an inner router has taken is known by an address that strangers cannot dial, and may keep a seat there (8000000220440).
  When the only gateway of a ring's keepers dies, they may not know another home's (8000000221408). Most other seeds were not traced.
- **Keepers in a site** keep their office, so their syncs go by carriers: `fan` takes about 650 B/s.
- **A router whose line was down as a small side parted** has no budget left, and may take over E/4 to find that side. It was left out once among 1,500, and in some seeds among 3,000 before the last rules.
- **The proof that strangers can dial a router never expires.** One that has since gone behind a firewall is reached through carriers, but keeps its office.
- **A mesh of two** loses 5 ids when one restarts, and its floor allows none.
- **A dark router's search** costs what it did. For a router behind NAT, darkness looks like a side that holds 5%, which needs every contact called.

# Revisions among seats

The seats took the last revision that they started with for good, and turned away a router with another. Now they take signed revisions as the manual says.
The code is `engine/questions.go` and `engine/courier`. The old `revision.Shelf` is reused as it is, with dates for ids.

## The rules

1. **The layout belongs to a pass:** that of the revision in force at its date. An entry, a half and an outcome each name theirs by 32 bits, which are absent for the mesh file's own questions.
2. **A pass that mixes two answers nothing, but is settled.** A record of another layout cannot bound a mean, so it cannot be a doubt. `Mixed` is not `Flawed`: the ring's run goes on, so a late revision puts nobody in doubt for the next epoch.
   A router that is out, joining or blurred mixes nothing, since the epoch may leave it out.
3. **No change crosses layouts.** The first outcome under a revision goes whole. A router that lacks the revision keeps the ring and drops the answer.
4. **News floods, and hints mend.** Whoever gets a new revision sends its catalog to its keepers, its callers, a partner for each bit and two contacts. `Submit` and `Directions` carry hints of what is in force and what waits, and a mismatch swaps catalogs.
   Keepers submit only to themselves, so while a revision waits each repeats its catalog to a fellow and a partner in every pass.
5. **Two routers that can never agree are cut off from each other.** Catalogs list what was refused, so both know. Whether one router lacks the signer or alone has it is then the same case, and needs no vote: the seats already know how to go on without one router.

A router hands out at most 256 datagrams of documents a pass. That is its own allowance, since the retries' budget must be left to the entries.

## Figures

Simulated, at epochs of 48 s. The first rows compare the change with its parent, 8b734623. The swarm has meshes of up to 60.

| | Before | After |
| --- | --- | --- |
| Real day, 1,000 routers, seeds 1 and 2, B/s | 154, 136 | 139, 123 |
| Real day, 200 routers, seed 1, B/s | 256 | 262 |
| Swarm from 700000, 390 scenarios | 18 wrong and 1 endless | 19 wrong: the same, and the endless one |
| Swarm from 2000000000000, 421 scenarios of an operator's work | 23 wrong, 89.7% answered, with `revise` ignored | 27 wrong, 89.0% |

In a mesh that was never revised `Submit`, `Sync`, `Half` and `Ack` keep their sizes, and `Directions` has one byte more. I did not trace why the real day differs, in either direction. Once revised, an entry and a half have 4 bytes more.

Of the 7 seeds that are wrong only afterwards, two have 300 fields, one needs no revision, and four were shrunk and played on ten more seeds: 13 of 40 runs are wrong with their revisions, and 20 without.

On the real day with 3,000 routers and its odd ones, seeds 1 to 4, with no wrong answer:

| Ids lost | A revision that is due | With an epoch's notice |
| --- | --- | --- |
| At first (seed 1 only) | 7 | 0 |
| A blurred router mixes nothing | 2, 4, 2, 2 | 2, 0, 0, 0 |
| A fetch is repeated within 0.5 s, not 2 s | 2, 3, 3, 2 | 1, 0, 0, 0 |

The flood reached nine in ten within 0.5 s. The ids that I traced waited for a router on a lossy line; the one lost in the last row with notice came eleven ids later, and mixed nothing. Six ids are one of the old engine's.

## What went wrong first

- **Ignoring `Directions` under other questions** looked like a lost packet or two. But a heal has few chances to be noticed, and joiners have little time: that family had 40 wrong for 30. Now only a router that brings a revision of its own, or has lately been at odds, waits for agreement.
- **Dropping everything from a router at odds** left an odd keeper without the control that lets it believe a silence. It repaired for ever, at 100 kB/s under epochs of 4 s. Its `Find` is now answered, and the reply shows only that its line works.
- The simulator's odd router, which "cannot get the mesh's" revisions, could verify them. It joined, and the checker called that wrong. It now refuses them.

## Open

- **Wide records are wrong by themselves.** A `Submit` of several datagrams differs with each try, so its fragments never add up, and at 60% loss a router is missed (swarm 2000000000435, 60 fields). With 300 fields, slow lines are swamped (2000000000009). The record should travel as fragments of its own.
- A router that is in, and cannot finish its fetch, holds up all answers for as long as that lasts. Nothing bounds this but its line getting bad enough to excuse it.
- A document of 24 KiB takes a keeper a pass for every four callers, unless they find other sources. It was tried only among 20 routers. Nothing was run above 3,000.
- An odd router that has been a member hears its peers, so it is not alone and answers nothing. The status says why.
- Only a router that got a revision when it was already in force gives the reason "came too late". The others say "doubt".

## Tests

`engine/questions_test.go` runs whole routers: the date of the change, hints without news, a router that is still fetching, a long document under loss, unset clocks, a minority's fast clocks and a mesh of one.
`cmd/tidepool/seats_revisions_test.go` has real processes: ten routers, one that was off, a joiner, a power cut, rivals of one number, and four kinds of odd router.
Not restated from the old engine: one set clock among unset ones, a wrong clock at boot, digests that end alike, and wide records.

## How one-off questions should ride on passes

Not built. A question is a signed document with a first and a last pass, so it can use all of the above.

- **Spread it by the courier:** a second list in the catalog, a part of the hint `Waiting`, and the same flood. A stop is a title with a flag. The flood takes under a second, so a question can begin with the second pass after it is signed for, and be answered in about two steps.
- **Do not put it in the layout.** One router that lacked it would cost the mesh its answers. Give the entry and the mass an optional part for each question, named by its id. A counted router without that part adds one to the question's `missed`, which the answer already has.
- **Sum it in the same halves,** over just the routers that the pass counts. It then has the pass's coverage and label for nothing. A keeper that lacks the question cannot merge its parts: it adds all of its seat to `missed`, and passes the other half's on unread.
- **Send the answer only to those who ask:** the asking router sets the id in its `Submit`, and its keeper, which has the total like every other, puts it in the `Ack`. Outcomes and their changes stay as they are.
- Mend wide entries first, since strings and groups will often make a `Submit` longer than a datagram. Run a question in one pass of each half epoch unless it asks for more.

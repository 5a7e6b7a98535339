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

6. **A router that cannot fetch a revision for E/2 counts as one that has refused it,** and goes on fetching. Promise 1 covers only those with the same questions in force. Before, it withheld every answer.
   A revision of 400 fields that was due at once cost 400 routers of the real day at most two ids running, in six seeds, so the limit is three times that.
   An order is dropped when its sources no longer list it. At first it lingered, became overdue, and put routers at odds by their old catalogs (swarm 2000000231491).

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

## Wide records

A `Submit` of several datagrams differed with each try, so its fragments never added up, and a router on a lossy line was left out.
30 routers, of which three lose 58%, for five epochs. Scenarios with a wrong answer:

| | 60 fields | 300 fields |
| --- | --- | --- |
| Before, seeds from 230000 | 6 of 12 | 12 of 12 |
| The bulk is named by its own checksum, apart from the head (seeds 1 to 6, where it was 1 and 6 of 6) | 1 of 6 | 3 of 6 |
| The bulk travels as random sums of its parts | 0 of 12 | 3 of 12 |
| A message counts once toward a dead line, and not for each datagram | Not run | 0 of 24 |

With plain repeats a keeper had 22 fragments of a body in five parts, and still lacked one. The last cause was no loss at all: nine tries were 60 datagrams, which a router took for proof of its own fault.
Such a mesh now answers 61% of its ids, as it does with narrow records.

The widest file, 1,166 number fields, on 30 real processes that share one core: it served 11 of 12 ids in calm, at 34 kB/s each, and 10 of 12 under 415 writes in that epoch, with the core full. The mixers served 2 of 9. I did not trace the three ids.

## The operator's swarm

Each wrong seed that has a revision was played on five more, with its revisions and without.

| Seeds from 2000000000000 plus | Scenarios | Wrong | From revisions |
| --- | --- | --- | --- |
| 230000, with the wide records mended | 432 | 6 | 0 |
| 231000 | 1,710 | 25 | 1, the lingering order |
| 234000, with one-off questions | 506 | 10 | 1, the document behind the pacer |
| 236000 | 848 | 5 | 1, below |

The first two came from this work's own changes. In the third, routers restarted at 60% loss after a later revision, took no directions until they had fetched it, and founded rings.
A revision that the mesh has answered under no longer counts as a router's own. On 24 new seeds that scenario went from 13 wrong to 2, and on 60 more it is wrong in 1, and in 5 without its revisions. The 848 scenarios then had 2 wrong.

Over a third of the rest were labels, most after an operator's word. The others are about who was connected: stray routers that each answer alone, a splinter that is put out as it heals, two rings that one hub joins.

## Open

- A router that is slower than E/2 to fetch is left out, which the checker would call wrong. No seed has shown that since documents have their allowance back.
- A document of 24 KiB takes a keeper a pass for every four callers, unless they find other sources. It was tried only among 20 routers. Nothing was run above 3,000.
- An odd router that has been a member hears its peers, so it is not alone and answers nothing. The status says why.
- Only a router that got a revision when it was already in force gives the reason "came too late". The others say "doubt".

## Tests

`engine/questions_test.go` runs whole routers: the date of the change, hints without news, a router that is still fetching, a long document under loss, unset clocks, a minority's fast clocks and a mesh of one.
`cmd/tidepool/seats_revisions_test.go` has real processes: ten routers, one that was off, a joiner, a power cut, rivals of one number, and four kinds of odd router.
Not restated from the old engine: one set clock among unset ones, a wrong clock at boot, and digests that end alike. `lab/sim/seats_questions_test.go` has wide records.

# Making a doubt cost what it is worth

**The problem.** The real day lost one id in 30 at 10,000 routers ([41](bugs/041-ordinary-day-refusals.md)), and ten bad lines among 1,000 cost the others 8% ([45](bugs/045-ten-bad-routers.md)).
A build that prints each doubt that stands in a seal, with the router's testimony and evidence, named the causes. Five of the seven lost ids had one history. The rest were a long tail: elections, a judge's own blackout, lost withdrawals.

| Option | Verdict |
| --- | --- |
| A rule for each history | Done for the three commonest. Each further one risks a wrong set of routers, and fixes of omissions keep adding doubts |
| Add the doubts' terms exactly, without the sketch's factor of two | Not built. On paper one doubt still widens all 16 regions both ways, and the smallest fraction is refused |
| Let a router prove that its line is poor | Not built. Telling 11% of round trips from the blur's 17% takes hundreds of probes, and a line just outside the blur would still veto |
| **Carry the doubted records themselves** | Chosen. It is arithmetic, so a property test checks it against every subset, and it changes no verdict |

A doubt can only be missing from the total, and only from its own cells. So a region of 130 is 130 or 131, which serves; as a term it was 128 to 132, and so was every other.

## Kept small on purpose

- Each mixer still keeps the whole sketch, and decides on further attempts by it. The list is used only where the last attempt would be refused. Serving it at once would gain two seconds in a quarter of the passes, but replace a complete answer by one that may lack model counts.
- It is used only if the count, every mean and every fraction are then served. In a small mesh a doubt often stands beside a silent omission, and the refusal hides that.
- The lowest names are listed, up to 250 bytes, and the rest are terms as before. So a large mesh, or one with large records, is no worse off.

## What each change gained by itself

The rows follow each other, and other work came in between. "Fifty" is `ten-slow-and-lossy` with 50 bad lines, for 105 ids.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A router that has the first slot's winner within E/40 leaves out the slots before | Real day, 10,000: judges' doubts | 26 in 216 ids, 96.7% answered | 2 in 161 other ids, 98.1% |
| Listed doubts | The same 161 ids | 98.1% | 99.97% |
| Both | Ten bad of 1,000, 203 ids | 91.6% | 98.5% |
| A mixer settles the doubt of a router that it has answered | Fifty: routers' own doubts in a second attempt | 41 | 7, with no gain in answers |
| Slow and lossy lines seek the winner | Fifty: judges' doubts | 49, 86.4% answered | 3, 99.95% |

With those four and the fix of [291](bugs/291-blackout-just-after-a-fall.md) switched off and on, the swarm's 1,557 scenarios of up to 60 routers from seed 9300000 had no wrong answer and no overlooked router, and answered 86.0% and 86.3%.
Its 29 that are too slow for their epoch fell from 41% to 34%, which was not traced. Listing alone, on 46 scenarios of 90 to 700 routers from 9200000: 82.2% to 83.0%, with the same one wrong.

## Wrong guesses

- The first rule was at first only for routers that would be doubted. Wrong seeds then rose from 6 to 7 of 70, since a doubt had hidden another router's omission. Applied to those that would be out as well, they fell to 0.
- Seeking more often only took the doubts from 37 to 23. Most were of lossy lines, which did not seek at all, or of routers that had company but no winner. With those but probes alone, 18 were left; with beats inside the rations, 6.
- I took it that a complete answer needs a large mesh. With one region, 26 routers have one, and a listed doubt let a chain of routers behind it be left out (338): 8 wrong ids of 10 on real processes. With the doubts of routers that found no mixer as terms again, it was 1.

## Left

- A doubt in a region of under about 50 routers, or one that moves a mean by most of 1%, still costs the id. No arithmetic mends the first.
- A result with listed doubts may lack a model count or a variance.
- A router that takes the wrong winner from an election, in the slot that gives the measure, declines every mixer and raises a doubt.
- One id at 10,000 was lost to lines that stayed open through three attempts, without a doubt. It was not traced.

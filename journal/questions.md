# One-off questions

## The problem

A model playing an operator on call had 60 routers, of which one model had slowed down on an unlisted firmware. Tidepool showed `other 22`, and could not name the firmware, cross it with the model, filter, or name a router.
[The manual](../docs/ask.md#how-it-works) has what was built. Figures here are from the simulator at 48 s epochs, unless they say otherwise.

## Choices

Only the options with figures were built. The others were rejected on paper.

| Matter | Chosen | Rejected, and why |
| --- | --- | --- |
| Where it is mixed | In the standing pass's records, halves and candidate | **A temporary revision:** routers with other questions do not count each other, so one that hears late drops out of the standing answer; and it writes flash. **A second pass:** fully isolated, but it doubles the roll call and the seal, and needs a second hand-in |
| What mixers agree on | Nothing: each part begins with the question's shape, about 10 bytes | **Mixers know the question:** one that does not, among thousands, breaks the ledger or the bound |
| The bound | A class for each question, and two flags | **The class of details:** a slow question would refuse standing histograms, and start attempts. **A veto in place of a sketch:** any crash or doubt would refuse it, and a large mesh has one in every pass |
| Unlisted strings | Groups under keys, in one pass. Rare strings travel as `other` while the giver keeps them and a debt, so no total changes. The residual folds by the candidate's names, which is linear | **A pass to find names and one to count:** E/2 slower, and all must agree on the names. **Hashed buckets:** collisions have no bound |
| A flat tail | The 32 lowest hashes are always carried, so 32 strings can be named | **The heaviest only:** among equals each mixer's own are the heaviest, and none converges |
| Extremes | Lists merge idempotently. Every covered record is in some reported residual, so an empty flag proves a list | **Trusting the spread:** no proof |
| Spreading | Told to each link until acknowledged | **The beat's mark of revisions:** it has two bits to spare, and its courier rests for an epoch |
| Who ends it | The router that was asked; or 8 ids | **Each router on its own answer:** if the asker missed that pass, it would never get one |
| The result | Fetched apart | **In the result:** 16 KiB would fragment the standing answer for everyone |

A half without its riders still moves the token, which would put the riders' estimate out by a large factor late in the mixing. So a bare half says in 8 bytes how much weight and token it moves, and the riders have their own token.
Doubted records lose their riders before they are listed: they would crowd out other doubts, and publish a name beside a whole record.

## What failed

The wrong guess was that sending bare halves after a loss would be enough. It protects the standing answer, but a large question then never converges. With 4,000 routers, 1.9% loss and four questions, a half is 10.6 kB, or 21 fragments:

| | Answered within 2E | Standing answer after the end, p50 | B/s |
| --- | --- | --- | --- |
| Bare halves only | 0 of 4 | 9.4 s | 649 |
| And one fragment of parity in five | 12 of 12 | 4.4 s | 560 |

Sending each message twice would have cost 100% in place of 25%. Parity would probably help large standing questions too; it was kept from them so that their packets stay as they were.

## Does it cost the standing answer?

With no question, the whole JSON report of six scenarios was the same before and after, under the flood and under ties. A question redraws a seed, so the rest are rates.

| Run | Standing answers without; with | Questions within 2E | Answers graded, wrong |
| --- | --- | --- | --- |
| Swarm from 720000, 157 scenarios of up to 100, 60 s, three questions | 87.6%; 87.5%. Ids refused for no fault: 2; 2 | 1,955 of 2,163 | 2,826, 0 |
| Swarm from 710000, 52 scenarios of up to 60, four questions, before parity | 83.4%; 85.0%. For no fault: 1; 3 | 837 of 957 | 1,189, 0 |
| `loss-10`, 300 routers, 3 seeds | Ids refused: 0; 0 | 36 of 36 | 48, 0 |
| `real-day`, 1,000 routers, 3 seeds | 1; 0 | 36 of 36 | 51, 0 |
| `loss-30`, 100 routers, 3 seeds | 21; 19 of 27 | 0 of 18 | 24, 0 |

Loose ends:

- The three ids of the second swarm are all of seed 710064, which failed the swarm's limit. It was not traced.
- In the first swarm's two scenarios on lines too slow for their epoch, 7 of 20 ids were refused with questions, and 4 without. In the second's, 10 and 16 of 21.
- On 60 real processes, with 4 s epochs on two busy cores, one id was lost while a question ran. Alternating runs then lost 0 of 20 with three questions and 0 of 20 without. Starvation is likely, and not shown.
- Four large questions made the simulator 7 times slower at 100 routers. Each group's half is parsed twice, and allocates. Nothing was timed on a router's processor.

The checker holds each answer to the records that the mixers say its result has, by sorting and adding (`check/asks.go`). Who those must be is left to the standing answer's check.

# The label learns a few names

The label went by counts and [dates](label-by-dates.md) alone. Testers broke it with plain use: bugs 116, 117 and 129 to 137. In each, a fact had lost what it was about.

## Leaves

Counts cannot do it. Of ten, A leaves politely and B crashes. If B returns, nine are whole; if A does, they are not. So a disk holds a random tag, and a goodbye has that and the dates of the answers that had the process.
One size is not enough either: a visitor makes nine of ten up to ten, and the older ten must be there when it leaves. So a side keeps four sizes and eight leaves. Whatever overflows can only raise the recent most.

| Version | What showed it wrong |
| --- | --- |
| Keep no size that an older one outdoes | The model with names: leaves later take the older one lower |
| Join two sizes at the larger worth | The model: returns raise the lesser one further |
| Give up the credit of whatever overflows | The model: 13% of answers labeled with no crash at all. Now a size that has lost nobody without a goodbye needs no names, and it is 0% |
| Tell a crash by a drop of the count or of count plus joining | The swarm, in 10 of 517 scenarios with the next: another router's start hides both. Starts are now handed in |
| A router is back when it is counted | A rolling restart, in which one crashed as a joiner. It is now back when it should be counted |

Over 400 routers, the 16 leaves of one pass are no shortfall, so none is booked and a large mesh pays nothing.
One guess remains: after a power cut, a router with an older disk is taken to have been in the last size before it. Otherwise any SIGTERM in the next hour would label.

## Who is new

A router is new if it was born after the side fell **and** has never been counted on a side, other than a minority, of half that size. The second needs no clock and no other router's disk, so the order of booting cannot matter.
An [earlier bit](label-by-dates.md) of that kind failed since no write was made for it, and since a wiped hub's mesh of one cleared it. Hence the write, and the size.

## The calendar

Dates follow mesh time, but never go back: the memory keeps how far it is ahead. Merging still goes by mesh time, or one router that had booted a year fast would prevail for a year.

## Whose memory

The weight knows how large a side was, and not how much of it has come. Each router now casts a vote; unlike votes cancel, and a swap halves what is left, so only a majority's survive.
A plain majority was rejected on paper: routers that return with old disks would undo an operator's word. So the vote overrules the weight only for a memory that cannot be the other's past.

## Rates

Swarm scenarios with a wrong `scope`, by the stricter checker, on the label's own family.

| Code | Seeds from | Wrong |
| --- | --- | --- |
| Passing all the finders' scripts | 9000000100000 | 10 of 517 |
| With starts handed in | 9000000300000 | 3 of 1,404 |
| With overflow taken for a loss | 9000000400000 | 0 of 1,398 |

Two convictions in the family of operators' work were traced and left. In `swarm:2000000500184` the side goes by a true size from an answer that the checker does not allow it.
In `swarm:2000000010561` it goes on from 11, and the checker holds it to a 12 that was counted as a cut began. Both labels are right, and the seeds may have been redrawn since.

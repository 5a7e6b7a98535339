# Losses without causes

**Problem.** The list of losses told outages from returns, moves and churn by differences of counts, with `joining` and the label as further clues. Two histories can give the same answers, so each rule chose which to get wrong (80, 257, 355, 371, 810).

**Choice.** A loss holds a few readings of one region: its most, each pair of answers between which it fell, its lowest and its end. Each number served is a pure function of those and the newest answer. No region is weighed against another.

| Option | Outcome |
| --- | --- |
| Derive the list from the chart's points | By argument: the month has a point in 6 hours, so a restart would blur every time |
| Keep the whole answers that a loss cites, and derive the list from those | By argument: 16 times the bytes for the reference mesh, on disk and on the wire, and a slow decline between two kept answers looks like a fall |
| Keep one region's readings | Built. Which readings are kept is still decided answer by answer |

**The price.** Routers that change their region at once, as after a revision, are listed as a fall for a day. The words are true of that too.
An outage of over half was kept as losses if the missing were seen to restart (40). That was an inference; now what any minority saw is kept, apart, as `out_of_reach`.

**A wrong guess.** With no duration in the words, I dropped `undated` for a loss that was out of sight for long. A program still takes `until` less `since` for one outage (772), so it came back.
The random histories then found, at seed 2001 of 3,000, a loss that is first listed after the gap and lacked the mark.

## Asking a peer

A router asks after its start, after missing two ids, and after a time on a minority. It asks a random link at a random moment within an epoch, then within 2, 4 and 8, and stops at a peer that is not itself asking.
The ask has a checksum of its list, so a peer that agrees sends none, which is the usual case after the whole mesh has refused. A peer replies only from the same newest answer, so a merge never has to replay a step.
Asks and replies share a bucket of 8 KiB that refills at 1 B/s.

It lives in the shell, so it cannot change an answer, and the simulator does not count its bytes. In a test of 100 routers of which half come back wiped, the busiest sent 671 bytes, at most 25 asked in a quarter epoch, and the calm hour after it cost nothing.
Adding each region's usual count to every result would serve joiners too, but costs bytes in every epoch. The charts' points are not fetched: a gap in them is true.

The first kinds, 0xfe and 0xff, passed every unit test and never arrived on real processes: the envelope uses the highest for itself.

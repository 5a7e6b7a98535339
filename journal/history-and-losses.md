# History, and which region lost routers

**Problem.** Tried as an operator would, an outage showed only the word "partition". A region that lost all its routers sank off the
list, the history held one hour of totals, and the documented way to keep a month dropped the outages.

**The node works it out from its own answers.** The alternative was for the mesh to agree on each region's usual count. That adds a
number for each region to every result, for a question asked a few times a year, and the reference mesh's traffic must not grow. The
price: a router that first starts after the fall knows only the total. One that restarts compares with its saved month.

**Losses compare bounds,** the best `low` of the last two epochs with today's `high`, so doubt alone is never a loss. They do not
depend on the label: at 4 million, a region of 5,000 is 0.125% of the mesh, and may vanish under the label `whole`. A fall that the
total does not share is a change of records, as when a revision splits a region, and is ignored.

The first rule took any fall of 2% for a loss while the label was on. On 200 real nodes with churn it listed five losses of one to
three routers in 30 s, and dated a region's outage from a reboot 6 s before it. The low threshold now holds only as the label begins,
and a loss dates from the fall that took most of its routers. Both were later undone; see the last section.

**A coarse point is the answer with the fewest routers in its step.** The newest of the step would miss a ten-minute outage 35 times in
36. An average would need bounds of its own and would shrink the dip 36-fold. The lowest is a real answer, so its bounds hold as they
are. Its means lean towards outages.

**Points leave only to make room,** the farthest from now first. The hour used to drop "points from the future" when mesh time stepped
back. Kept for the month, that rule would let one boot with a wrong clock wipe it.

**Flash.** The state file may take 22 of a day's 24 writes, so the month gets one. Its time is saved in the file, so a crash loop earns
no more. Writing as soon as a day had passed would lock a nightly reboot into saving just after boot, with nothing new in hand; the
write now waits until this run has seen a step end. Over 32 simulated days of the reference mesh at 4 million:

| Restarts | Writes | Points kept of 120 | File |
| --- | --- | --- | --- |
| None | 32 | all | 72 KB |
| Every 24 h | 32 | 64 | 38 KB |
| Every 7 h | 32 | 68 | 41 KB |
| Every hour | 32 | 64 | 38 KB |

A count is three 32-bit integers, not a 32-byte number, and 64 values are kept at most. Counts by category are served only on request,
and the page asks for one region, since each region adds about 50 bytes to every point.

## Saying only what the router saw

Tried at `7d73c8b`, a router alone listed an outage of every region, and one that restarted in an outage said "west: 1 of 1 since 13:37"
beside neighbours that said "all 6 since 13:32". A second, small loss got no region and the first one's time.

- **A baseline must have the side's usual count,** within 1%. Even then a saved point may be a day old and the regions may have shifted,
  so the words are a plain comparison, "6 fewer than the 6 at 06:00", with no time for the fall. With no such point the router says
  that it does not know. Saving each loss as it began would have told a restarted router more, but costs flash writes, and does nothing for a joiner.
- **Under the label, any fall of 2% of a region is a loss again.** The headline counts those routers, so leaving them out gave them the wrong
  time. Churn's entries sort last, vanish on recovery and never reach the list of past losses. A further fall in one region has its own time,
  which replaces re-dating. The fall that began the label takes `scope.since`, so one outage has one time on every router.
- **A small side's view is scratch.** The losses are copied as the side falls under half, and put back afterwards if all regions but one
  seemed hit. What remains is "this router was cut off". The price: a real outage of over half, across all regions, is remembered without names.
- **Cuts are kept apart from points.** Shading half a step around the lowest point began an outage up to three hours early. A start and an end
  in each point would have joined two outages of one step. The line turns at the cut's edge, since a slope also suggested an early fall.
- **Sums and groups' means are three float32s,** rounded outward and saved as base64: 16 bytes each, where JSON takes about 75. The reference
  mesh's month grew from 72 to 77 KB; 72 such figures add 138 KB. `afe30fa` stored no history; a file that `7d73c8b` wrote is a test.

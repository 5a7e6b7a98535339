# 1640: a record that is left with a small site's mixer is not counted

Status: open. The count is wrong. It has been seen only since bridges and rosters.

**Found by** the model that mended [1620](1620-bridge-silences-a-shrunken-mesh.md).

Ten of 1,000 routers lose their paths to the rest, but for one each. For the next id the other 990 serve 987 to 989. That was one of three seeds from 49300.
`7dd1ba56` draws that seed differently and refuses the id, so it is not known whether it has the fault.

**The trace.** Two of the 990 handed in over their last paths, to two mixers of the site, and had receipts. Neither gave a doubt. Nobody sent a canvass in that pass: the rest were short by under 2%, which passes for the usual count.
Why the site's mixers named neither a circle nor strays was not traced. A call of strays is not heeded under 2% either.

**Not tried.** A router whose mixer never takes up a candidate could give its record as a doubt. [Bridges at any size](../patches/bridges-at-any-size.patch) give the same wrong count.

**Test.** `TestOpenASiteOfTenCostsAThousandNothing/count` in `mixing` is expected to fail.
After a redraw that seed no longer showed the bug, nor did any of 16 from 49300, and nothing had mended it. So the test now builds the state: six routers hand in over last paths to the site's mixers, and no canvass gets over those paths. It serves 983 to 985 for 990.
The test loses the canvasses, where in the trace none was sent. A mend that only has the site send one would therefore not turn it green.

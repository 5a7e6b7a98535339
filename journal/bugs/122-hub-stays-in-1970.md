# 122: when the time arrived, a lone hub stayed in 1970 and served 1 of 12
Status: fixed. Open: a leap of the mesh's time costs two or three ids.

**Found by** a model testing lines and NAT. Twelve routers, all but one behind NAT, booted with unset clocks and then all got the time.

**Cause.** The hub asked its callers for votes only while it had under five, and votes never ran out. Five votes from 1970 held it there.

**Fix.** A vote counts toward a leap for one epoch, and steers for four. A router whose own clock changes asks its links and callers at once, and one that leaps tells them: see [steering and leaping](../steering-and-leaping.md).

**Test.** `TestCase/time-arrives-behind-a-hub`, which also covers bug 116. The reproduction passes on real processes.

**Cost.** As before, a leap of the whole mesh costs the two or three ids under way.

`TestOpenALeapOfAllClocksCostsNoID` in `mixing` is the expected failure for that.

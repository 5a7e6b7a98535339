# 3101: one outage was listed three times in `cuts` after a boot with stale clocks

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. In an outage all booted a day stale, and then with right clocks. One entry began a day early, and two had the same start.

**Cause.** A clock that went back across a restart ended the cut and began another. A new cut was kept from overlapping only the newest.

**Fix.** The entry that such a clock begins is marked as going on with the one before, if it has the same side and usual count. When a leap or a boot puts the clock past that one's end, they become one, which is `undated` unless a time service had borne out its start. No new cut begins before an earlier one has ended.

**Rejected.** Telling the label by its age: after a power cut that comes from a disk that may be days old.

**Test.** `TestACutIsListedOnceAfterBootsWithClocksThatAreBehind` in `internal/history` fails without it. The finder's script passes.

**Cost.** A router that is off from one outage into another of the same usual count, and comes back amid clocks that are behind, lists the two as one. A spell on a smaller side under the wrong clock still parts the entries, and one that has ended keeps that clock's times.

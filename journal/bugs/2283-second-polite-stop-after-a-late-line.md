# 2283: a polite stop was labeled after a restart with a late line

Status: fixed.

**Found by** a model testing on real processes, as a lead: 9 of 10 said `partition` in two meshes of five. Another found by a sweep of 576 runs that the line must come up in the id after the one in which the process started.

**Cause.** One answer had the router as a joiner. The next missed it, since the process had run for that epoch and its line had not. The router could serve neither, so its goodbye named only the later answers, and the size that had it as a joiner stood.

**Fix.** A goodbye also names the last answer whose pass gave the process a receipt as a joiner, while its side keeps that size.

**Tried.** Keeping the run of answers before a whole one that missed the router. It changed nothing: that answer was labeled, and the router had not taken it.

**Test.** `TestASecondPoliteStopKeepsTheMeshWhole` in `labeltest`. On real processes five said `partition` of 6 before and `whole` after.

**Cost.** Up to seven bytes in such a goodbye.

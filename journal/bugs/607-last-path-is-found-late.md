# 607: a site is left out while its last path is no link

Status: open, not tried.

**Found by** the model that mended [606](606-site-loses-direct-paths.md), in the simulator.

**How it shows.** All paths of a few routers but one fail shortly before a pass, and one id leaves them out: 1 of 100 seeds among 28 routers, and 3 of 40 among 48 with a turn of 8 and 2% loss.
So it was in 1 of about 100 seeds where eight routers had just joined over one path.

**Cause.** Doubts and canvasses go over links. The search takes about E/10 to find the path, and by then the site has elected a winner of its own, or takes its silence for a cut, and its doubts go to links within it.
The joiners had another winner for some slots, probably because their one link was renewed away. In the seed among 28 the gateway had the link, and its mixer kept the doubts to itself; that was not traced further.

**Test.** `TestOpenASiteWhosePathsFailJustBeforeAPassIsNotLeftOut` in `internal/protocol/mixing`, expected to fail.

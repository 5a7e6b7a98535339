# 1452: a go-between gives a site the token, and fails before it brings a half back

Status: fixed wherever [1451](1451-site-that-nobody-watches.md) is.

**Found by** the model that fixed that bug, by moving the failure. It has not been seen in the swarm.

**Cause.** After one exchange the site has the core's token, and so its circle's name. No half of the site ever reaches the core, so neither does its roster. Each group seals its own count.

**Fix.** A canvass carries the roster of its mixer. A mixer of the same circle adds that to its own. A router passes on a canvass of its own circle if it has a mixer that the router's own did not name.

| Wrong counts, seeds from 38000 | Before | After |
| --- | --- | --- |
| Mixers are linked with each other, 30 seeds | 8 | 0 |
| Only their routers are, 21 seeds. *Before* lacks only the routers' part | 4 | 0 |

**Test.** `TestAGoBetweenFailsAfterItsFirstExchangeWithASite` in `mixing`.

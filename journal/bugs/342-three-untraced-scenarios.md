# 342: three scenarios of the swarm are wrong, and have not been traced

Status: open, not tried.

**Found by** the models that were fixing coverage and checking the replaced tests, in the simulator. `tidepool-lab sim` replays each at `1ffa429`.

| Scenario | What is wrong | At `f2d43e0` |
| --- | --- | --- |
| `swarm:8101002417` | After its three peers were paused together, a router counts only itself for five ids | The same number of wrong answers |
| `swarm:9000000001403` | After a power cut, `accept-losses` at the first router up leaves the side labeled for good | Right. The fixes of 339, 401 and 402 are suspected |
| `swarm:8102003325` | A router on a bad line says that two are joining, where none is | Right, though its random draws differ there |

**Test.** `TestOpenScenariosThatHaveNotBeenTraced` in `internal/lab/swarm` is expected to fail while any of them is wrong. A change to the protocol may redraw them, so shrink each at that commit before taking it for fixed.

# 2800: the only router that all can dial took no turn, and a new mesh of homes never answered

Status: fixed in the simulator.

**Found by** a model that sorted 200 runs of `few-homes` by their answered share, for [822](822-few-homes-refuse.md). Seed 910050 gave no answer in six epochs, and showed no sign of recovering.

**Cause.** Three homes have one open gateway. Its router is linked to all the others, or all but one. Its links name their own links, at ports that the other gateways opened for those peers alone, and such addresses do not answer it.
So it took itself to be behind a shared gateway, and took no turns. Two other gateways had reached each other through kept ports, passed for dialable, and mixed where nobody could reach them.
Without a count the open router could not even tell that it was linked to all, so it volunteered last, in every pass.

**Fix.** A router that is linked to three quarters of its side is not confined: links are proved by id, and addresses are not. Where a first count is overdue, the routers that have been heard of stand in for it here too.

| `few-homes` | Answered | Worst run |
| --- | --- | --- |
| Before, 800 seeds from 930000 | 90.7% | 0% |
| Exempt only if linked to all | 93.4% | 35% |
| Exempt from three quarters on | 95.2% | 66% |

The second row still lost runs in which the open router lacked one link. On 600 further seeds the fix answered 95.4% for 89.6%; 12 runs were under 80% for 83, and none at 0% for three.
Among 230 scenarios of homes from seed 8000000830000, 45 calm ids were refused for 65, and none was wrong.

**Cost.** None was measured. A router behind a shared gateway that is linked to three quarters of a tiny mesh now mixes, and its neighbours there must use their links to reach it.

**Test.** `TestHomesSeldomLoseTheirOnlyOpenMixer` in `internal/lab/sim`. Without the fix, 13 of its first 64 runs answer under 80%.

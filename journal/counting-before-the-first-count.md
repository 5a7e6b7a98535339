# Routers without a count number each other by their tags

**The problem.** A minority that is cut off before a mesh's first answer has nothing to compare itself with ([2280](bugs/2280-minority-of-a-new-mesh-says-whole.md)).

| Option | Outcome |
| --- | --- |
| Scale the count by the contacts that are silent | As in `612102d`. It labeled 33 of 45 complete launches behind masquerading gateways ([802](bugs/802-lan-addresses-counted-as-routers.md)) |
| The most routers that one member has heard from | As in `b1624841`. It labeled none of the five minorities below |
| Remember the joiners of a pass that counts nobody | On paper: the first pass may come half an epoch after the routers have met |
| A HyperLogLog of the tags, in 128 bytes | On paper: it is inexact for a few routers, where the label needs the very number |
| The 128 least tags | On paper: its bounds lie over a factor of 2 apart, so a complete mesh could pass for half |
| **The 256 least tags, passed on with beats** | Taken |

A tag is drawn once for each disk, so addresses, ports and restarts add nothing. The set is exact up to 255 routers. Beyond that it gives two bounds, 0.73 and 1.33 of the estimate, each wrong once in a million times.
The upper one decides who is a minority, and the lower one is served as the usual count. A complete mesh is taken for half once in 2 × 10⁹ times. Tags have 20 bits, so beyond half a million routers both bounds are too low.

A side that holds over half has an ordinary shortfall if it lacks three or more of the routers that it surely has heard of. One or two may be routers that a new user has wiped and started again.

**Measured,** in the simulator, with a founder that states no size. Minorities of 19 of 40, 124 of 250, 200 and 290 of 600, and 700 of 1,500 were all labeled, on one seed each. 200 of 600 also were when the cut came 0.05 epochs after the start.
1,053 scenarios from 9000022810000 had no wrong answer and answered 96.1%, before and after.

**What it does not know.** A side that was never connected to the rest has not heard of them. Only `found --expect` covers that.

**Restarts.** The tags are not saved. A router without a count answers after a restart only once a member has answered it, so only the founder saves the two bounds, whenever they have grown by an eighth. `TestAMinorityOfANewMeshIsLabeledThoughAllOfItRestarts` said `whole` of 3 in 9 without that.

The same tags keep a word after a power cut from covering routers that have booted ([2286](bugs/2286-word-covers-a-silent-contact-that-has-booted.md)).

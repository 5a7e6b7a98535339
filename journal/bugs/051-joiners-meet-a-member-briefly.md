# 051: joiners that met members only briefly were left out of the rest's answer

Status: fixed.

**Found by** a model playing `joiners-meet-a-member-briefly` under new seeds ([last-causes](../last-causes.md)): 5 of 1,200 were wrong, and for good.

**Cause.** The joiners never learnt the addresses of the members that were down. They asked for a full sample only on their random walk, which could meet nobody but other joiners before the members died. And members passed on long-silent contacts only once an answer had said `partition`.

**Fix.** In a mesh of up to 640, a fresh joiner asks the first settled routers that answer for a full sample, up to three times. A member passes on silent contacts from the moment that it loses its links. The second change alone mended nothing.

**Wrong guess.** The checker was blamed, for assuming that a packet tells all that its sender knows. There was time to tell it.

**Test.** `TestCase/members-die-seconds-after-a-join`: 14 of 100 seeds were wrong, and none is. The first scenario has none in 1,200. It was not run on real processes.

**Cost.** One to three long replies for each join.

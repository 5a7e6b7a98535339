# 019: the bound failed if two executors lagged and all others who knew crashed

Status: fixed.

**Found by** a model searching for holes in [the bound](../bound-holes.md), which then listed it as an assumption.

**Cause.** A mixer gives a receipt once three of five have the record, and the sketches of two of five meet the audit. Only the mixer's partners knew that those two might be the wrong ones.

**Fix.** Such a receipt names the two, and the router sends them its record itself. The copies travel other paths than the mixer's did.

**Not chosen.** An audit of three of five, or a receipt that waits for four, would refuse most passes of a large mesh, where some family always has two silent members. For the same reason the router does not wait for the two. If its own copies are lost as well, the partners are still all that is left.

**Test.** "A mixer crashes with its partners and the executors that do not lag" in `TestAFamilyFails`: 3 of 20 seeds wrong before, and 0 of 20 after. It was not run on real processes.

**Cost.** Two hand-ins for each router of such a mixer.

# 016: a family behind a one-way cut serves the other side's answer

Status: fixed.

**Found by** a model reading the rules ([last-causes](../last-causes.md)).

**Cause.** A receipt excused a router's slots alone after the epoch's end, though whoever gave it may have been behind the same cut.

**What failed.** The receipt was trusted unless 2% were missing from the result. Joiners could make up for those, which we mended first. But a family is under 2% of any mesh of over 250.

**Fix.** No share is guessed. The excuse holds only for a result that comes from the giver of the receipt, who has itself been with that side. A router that has refused a result asks that one next.

**Tests.** `TestCase/family-behind-a-one-way-cut`, wrong in 4 of 12 seeds before, and `TestCase/joiners-hide-a-one-way-cut`. Neither was run on real processes.

**Cost.** A router that is alone for the two slots after an epoch's end loses that id if it was a mixer, or its mixer has failed. It was measured with [15](015-overlapping-cuts.md).

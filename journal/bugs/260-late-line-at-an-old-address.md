# 260: a late line still cost an id if the router replaced another

Status: fixed.

**Found by** a model testing the fix of [144](144-late-line-withholds-answers.md). At the address of the router that it replaced, 14 of 32 late joiners cost the others an id or two.

**Cause.** Members still called that address, so the first reply came from one of them. The seed's reply counted only if it was the first.

**Fix.** A joiner that a member has found asks its silent seeds at once, and their reply counts for a slot.

**Test.** Half of the seeds of `TestAJoinerWhoseLineComesUpLateCostsNoAnswer`, all of which failed. The case passes on real processes.

**Cost.** One probe for each seed.

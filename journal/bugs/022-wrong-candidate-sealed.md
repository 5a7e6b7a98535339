# 022: a wrong candidate could be sealed by families that are parted just then

Status: open, not tried.

**Found by** a model reading the rules ([verdict](../verdict.md)).

**Cause.** A call carries a term for one step only. Whole families must match the wrong candidate, and so must all their partners.

**Test.** None. It has never been seen, in `TestSearch` or elsewhere, and no history was built for it.

# 022: a wrong candidate could be sealed by families that are parted just then

Status: fixed.

**Found by** a model reading the rules ([verdict](../verdict.md)).

**Cause.** A call carries a term for one step only. If whole families match a wrong candidate, and so do their partners, a cut could keep the term from them.

**The history.** The mixer of an outlier swaps with nobody, so every other balance matches a candidate without it. A cut then takes its family, a watcher and up to 80% of all routers, at five moments of the roll call.

**Fix.** None was needed any more: the [audit](../bound-holes.md) closes it. Those who seal must have no ward, ward's ward or silent partner whose family is beyond the cut.
Of 100 such runs none is wrong. With the audit's infinite term taken out, 6 of 10 are. A group that has no such tie at all is not excluded, and we could build none.

**Test.** `TestThoseWhoMatchAWrongCandidateAreParted`, in the harness of `mixing`.

**Cost.** None.

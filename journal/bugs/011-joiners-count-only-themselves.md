# 011: routers that join just before a cut count only themselves

Status: the wrong count is fixed. Open: such a router has no answer until the cut heals.

**Found by** a model tracing the swarm ([addresses](../addresses.md)).

**Cause.** A joiner is a member from its first reply, but its address is passed on only once it is proved. Joiners that are cut off before then hold only silent contacts, and took that for proof that they were alone.

**Fix.** A joiner is *fresh* until a router that is not fresh answers it E/6 after it joined, or E/24 in a mesh of up to 64. A fresh router issues no candidate while most of its contacts are silent.
Welcomes say whether their sender is fresh, or two joiners would vouch for each other. Being counted, an operator's word and a restart end it too.
Passing on unproven addresses was not built: joiners with different seeds can always be cut off sooner than word travels.

| Cut after the join | Routers | Wrong before | After |
| --- | --- | --- | --- |
| 0.003 E | 12 and 6 | 40 of 40 | 0 |
| All members die after one reply | 7 and 14 | 40 of 40 | 0 |
| 0.006, 0.04 and 0.08 E, with 30% behind NAT | 80 and 4 | 13, 17 and 1 of 20 | 0 |
| 0.13 E, the same | 80 and 4 | 0 of 20 | 0 |

On real processes, three joiners of a mesh of six were cut off after their first packets. They served a count of one, and now refuse until the cut heals.

**What failed.** E/6 at every size silenced half of the runs of `joiners-outlive-the-open`. Among a few, news goes round in E/100, and the members that are left may be links but no contacts, so a fresh router probes those too.

**Cost.** Such joiners have no answer while the cut lasts, even if they have found each other. Bytes are unchanged.

**Left.** Freshness is not on the disk, so a joiner that restarts behind the cut counts itself, as in [bug 12](012-only-dead-contacts.md).

**Tests.** `TestCase/joiners-just-before-a-cut`, and `TestAJoinerIsOrphanedUnlessAMemberHasAnsweredItLateEnough`.

**What is left** shows in `TestOpenRefusalsAfterAFault/11-` in `internal/lab/sim`, expected to fail.

# 2890: `--same-units` hid a change that its own revision made

Status: fixed. It came with the way out of [2781](2781-upgrade-withholds-older-numbers.md).

**Found by** a model testing the rebuilt rules of units, on real processes. A revision changed ms to s, and was signed with `--same-units` away from a node, from a draft of `b1624841`. After the upgrade the mesh served 25 ms as 25 s.

**Cause.** That draft has no word about units, so `sign` took the edited draft's for those of the revision before.

| Option | Outcome |
| --- | --- |
| Say that the option covers its own revision | Tried. The figure was still wrong |
| The router that holds the revision before compares | On paper: it runs `b1624841`, and has forgotten that one by its upgrade |
| Compare with the mesh file | On paper: it lacks the fields that revisions have added |
| **Refuse unless the units of the revision before are known, and let `revision show` work them out for an older node** | Taken. Readers then see the change, as in any revision. A skipped number is refused for the same reason |

The command also compares the older node's waiting revision with the one in force, and with its losers.

**Cost.** To vouch away from a node, the draft must be printed by this release's program.

**Tests.** `TestAVouchForUnitsHidesNoChangeThatANodeCanShow` and `TestADraftFromAnOlderNodeDoesNotPassAReturningUnitForTheFirst` in `cli`. The finder's script is refused at `sign`. With a draft from this release's `show`, the changed field is missing.

**Changed test.** In `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother`, the vouch for a gap now follows the gap, since one that skips is refused.

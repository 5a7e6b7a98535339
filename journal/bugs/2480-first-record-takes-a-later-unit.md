# 2480: a new router's `--record` took a unit that came after it was given

Status: fixed.

**Found by** a model testing the fix of [2161](2161-number-before-the-first-answer.md), on real processes. A router was set up with 25 ms, and joined after the unit had become s. The mesh served exactly 25 s.

| Form | Cause | First fix |
| --- | --- | --- |
| It was switched off in between | Only the uptime showed the number to be older than the revision | A number from an earlier boot is taken to be older |
| The mesh file lacks the field, or its unit | The file then gave it no unit, and the revision did | After revision 1, a number whose unit differs between the two has no known one |
| The file has s, revision 1 had ms, and revision 2 has s again | The router sees only the file and revision 2 | `sign` notes in the lineage each unit that it replaces, if it can ask a node |

**What that left.** The third form, if the undoing was signed away from a node or by an earlier release.

**Fix.** Then [the rules were replaced](../units-of-numbers.md). The number counts only if the revision says that none before it had another unit.

**Tests.** `TestAFirstRecordTakesNoUnitThatMayHaveComeAfterIt` in `mesh`, and the random histories in `daemon`. It passes on real processes, with revisions that `b1624841` signed.

**Cost.** A `--record` in the mesh's present unit, on a router with an outdated mesh file that reboots before it joins, is missing until it is set again. See also [2781](2781-upgrade-withholds-older-numbers.md).

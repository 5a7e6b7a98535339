# 2916: the changelog's step for a changed unit left the other numbers missing

Status: fixed. It was in no release.

**Found by** a model testing the fixes, on real processes. After two revisions of `b1624841`, one of which changed a unit, it set "that field" again as told. Another field counted 0 of 3.

**Cause.** The upgrade withholds every older number ([2781](2781-upgrade-withholds-older-numbers.md)), and the changelog named only the changed field.

**Fix.** It says all numbers, as the manual does. Only words changed, so there is no test.

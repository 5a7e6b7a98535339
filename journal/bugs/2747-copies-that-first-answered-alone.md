# 2747: copies that first answered alone were found out too late

Status: fixed. The fix of [135](135-clones-make-up-minority.md#copies-that-keep-their-token) caused its first form.

**Found by** a model testing that fix, on real processes. Copies of one disk booted before their lines were up.

| Then | Label |
| --- | --- |
| They joined a whole mesh, lost power and came back | `partition` for good, of a complete mesh |
| They joined a minority | `whole` |

**Cause.** A process that any answer had counted ignored its links' word, even if that answer was its own alone. So it kept the shared tag, and was made new at its next boot, when it no longer was.

**Fix.** It always takes another tag when told. It becomes new unless a side of several that held half has counted the process, and only such an answer marks a disk as checked.

**Tests.** `TestCopiesThatTheMeshHasCountedAreNotNewAtTheirNextBoot` and `TestCopiesWhoseLinesComeUpLateMakeUpNoMinoritysHalf` in `labeltest` failed before. Both of the finder's scripts pass.

**Cost.** None. A copy that no link noticed at its first boot can still be made new at a later one, which matters only if such routers are over half.

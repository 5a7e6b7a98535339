# 2161: a number that was set before a router's first answer was served in another unit

Status: fixed. The figure was wrong, against promise 3.

**Found by** a model trying to break the last fixes. A router had joined a new mesh that had no answer yet, and confirmed 20 while it showed Mbit/s. A revision changed the unit before that router's first answer, and the mesh served exactly 20 kbit/s.

**Cause.** A new router's numbers got their units with its first answer ([2141](2140-units-of-a-write.md)).

| Option | Outcome |
| --- | --- |
| A write takes the unit shown once the router has joined | On paper: it has joined before it has fetched the revisions, so an installer's write would get the mesh file's unit |
| Every number takes the unit that the mesh has when the router is first in step | On paper: a member who reads Mbit/s on a router without a line is served in kbit/s |
| **A write always takes the unit shown, and first waits up to a second for the mesh's revisions** | Taken |

`--record` is shown no unit. Until [2789](2789-joiners-behind-a-joiner.md) it took that of the revision in force when the router first has a link and no revision left to fetch. If that revision began after the record was given, it takes the mesh file's: see [2480](2480-first-record-takes-a-later-unit.md).

**Tests.** `TestANumberSetBeforeTheFirstAnswerKeepsItsUnit` in `daemon`. On real processes, `TestFirstRecordsKeepTheUnitThatTheirMeshHadWhenTheyJoined` and `TestANewRoutersNumbersAreInTheUnitInForceWhenTheyAreSet`, which both failed before.

**Cost.** A write in a new router's first second can take that second. A number that is set without a line, under a mesh file whose unit is outdated, is missing until it is set again, and the status says so.

**What it cannot see.** A `--record` in the old unit, on a router that joins after a revision with a `--from-epoch` from before the record. That looks like a record in the new unit, given after a revision that was in force then.

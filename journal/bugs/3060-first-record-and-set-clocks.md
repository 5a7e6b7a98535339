# 3060: a counted `--record` number changed its unit when the clocks were set

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. Unset clocks kept a change of unit waiting. A new router joined and counted as 100 Mbit/s. Once the clocks were set, it counted as 100 kbit/s.

**Cause.** The number's age was turned into a date, and compared with the revision's first epoch. But a revision can apply long after that, and a leap moves the date.

**Fix.** No date places a first record any more. Each router keeps the *reign*: the revision under which most of the mesh last answered, and since which uptime. That travels with the revision, as a span. A number takes that revision's unit if its age by the uptime is within the span, and is otherwise in doubt about the field's whole past. The note of a late submission is gone.

**Test.** `TestAFirstRecordTakesAUnitOnlyIfTheMeshHadAnsweredInItBefore` in `daemon`. The random histories play it too. The finder's script passes.

**Cost.** Eight bytes when the revision in force is fetched. Some numbers that are in the right unit are now missing, which is [3068](3068-first-record-without-a-reign.md).

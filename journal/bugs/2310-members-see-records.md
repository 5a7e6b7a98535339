# 2310: any member learns many others' records

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

A mixer and its four executors see each record that it takes, and those roles keep changing. A doubted record may reach all mixers, and without its name all routers. The bound needs those copies, and they are not encrypted for anyone in particular.

**Test.** `TestOpenAnEntryHidesItsRoutersValues` in `internal/tally` is expected to fail.

# 2446: a key that gave way to the mesh file's came back at a restore

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. After a restore, `key settle file` dropped the old key, `key retire` then refused it, and the next restore on that disk put it back in use.

**Cause.** The ring forgot a key that it gave up for the file's.

**Fix.** It lists such keys as dropped. `key retire` takes one, and a restore treats one as retired. Retiring them at once was simpler, but a `settle` with the wrong file could then not be undone by another.

**Test.** `TestAKeyThatGaveWayToTheMeshFilesCanBeRetiredAndNoRestoreBringsItBack` in `internal/daemon/durability`. The finder's script passes.

**Cost.** A field in `keys`, which earlier releases skip.

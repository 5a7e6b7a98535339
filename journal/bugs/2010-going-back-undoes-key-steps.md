# 2010: going back to 612102d amid a key replacement undoes its steps

Status: a limit of going back. The changelog's way back was followed on real routers, and holds.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** Routers that were between `key install` and `key retire` dropped the new key under `612102d`, and were shut out by those that had finished.

**Cause.** That release takes a ring without `file_keys` for one that a later edit of the mesh file overrules, unless the file's key is retired.

**What can be done.** Writing that field again would be code for an old program alone, and was not done. The changelog says to finish `key retire` on every router before going back. Three real routers that did so kept the new key under `612102d`, with and without the edit of the mesh file. Going back to `b1624841` needs no step.

No program can change what an earlier one reads, except by writing for it. [2300](2300-going-back-sets-logs-aside.md) has the whole way back.

**Test.** `TestARingInMidReplacementTells612102dToGoByIt` in `internal/daemon/durability` is expected to fail. It looks at the file, and does not run the old program.

**Cost.** None.

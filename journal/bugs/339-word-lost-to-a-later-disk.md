# 339: a word before the first answer did nothing beside later disks

Status: fixed.

**Found by** a model testing the fix of bug 331. One of ten lost power three epochs before the rest. Six returned, it got the word before any answer, and they stayed `partition`.

**Cause.** The word was dated just after its router's disk, so the others' counts were later, and their loss was not covered.

**Fix.** A router with links dates it by mesh time. For one that is alone, see [620](620-lone-word-undone.md).

**Test.** `TestAWordWithoutAnAnswerActsThoughOtherDisksAreLater` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** None.

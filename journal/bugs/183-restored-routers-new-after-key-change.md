# 183: after a key change, returning routers counted as new

Status: fixed.

**Found by** a model testing the operator's tools. Six of eight came back from before the change, and eight said `partition` of eight.

**Cause.** The line behind [136](136-new-key-forgets-label.md): without a memory, a birth was ignored.

**Fix.** That of 136. A router's origin also no longer depends on its having a memory.

**Test.** `TestWhichFoldersKeepTheirLabel` in `internal/daemon` wants the origin kept under a new key. The finder's script passes on real processes.

**Cost.** None.

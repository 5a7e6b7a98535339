# 064: a contact that echoes makes a new router found a mesh of one

Status: open, tried.

**Known from** the project's own records. The echo must come from the router's own port number.

**Cause.** A hub knows its own address by hearing its own probe. A gateway that loops back sends the same bytes from the same address as an echo does.

**Tried.** Only by argument. Refusing both would keep every hub behind a port forward from beginning a mesh.

**Test.** `TestAContactThatEchoesFoundsNoMesh` in `internal/protocol/labeltest` is expected to fail.

# 153: a moved router served its old mesh's month

Status: fixed. What is left: a move between two meshes of one name whose files have no `id`.

**Found by** a model testing the disk. A router was moved, with its data folder, to a mesh of two, whose month then showed counts of five.

**Cause.** `state` named its mesh, and `history` did not.

**Fix.** It does now, and another mesh's month is not read. For a file of an earlier program the state tells; since the state is about to be rewritten, the name is then written into the file. `join` and `accepted` name their mesh too, and revisions are signed for one.

**Test.** `TestAMovedRouterDoesNotServeItsOldMeshsMonth` in `internal/daemon`.

**What remains.** Two meshes of one name look like one mesh whose key was changed in the mesh file.

**Cost.** At most one more write in a move.

# 2443: `revision sign` went by a node of another mesh

Status: fixed, where that node's mesh file has an `id`.

**Found by** a model testing the operator's tools. A bench mesh of the same name ran on the signing machine. The revision took its number and lineage, and every real router reported a conflict that never was.

**Cause.** The command compared only the mesh's name, and the status had no id.

**Fix.** `/v1/status` has `mesh_id`, and the command refuses a node with another, as it does one with another name.

**Test.** `TestSigningDoesNotGoByANodeOfANamesake` in `cli`.

**Cost.** The finder's script expects a signature, and now gets the refusal.

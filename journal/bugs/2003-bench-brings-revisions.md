# 2003: a router from a bench replaced the mesh's questions

Status: fixed. It deleted a confirmed revision on every router. What is left is a limit: a text of `b1624841` or earlier is taken by a namesake with that signer, if an operator submits it there.

**Found by** a model testing the operator's tools. A bench had its own `id`, key and contact, and the operator's one signer. One router was moved from it with revision 2, and the real mesh's revision 1 was gone within an epoch.

**Cause.** A revision named its mesh only by `name`, and the `revisions` file named none.

**Fix.** Both name it now.

| What | How it is tied |
| --- | --- |
| A signed revision or question | A line `# mesh id ...` under the signature. It is a comment, so b1624841 reads the text and takes the same digest; a key would have made it refuse the revision. A text without the line goes by the name |
| `revisions` | It holds the mesh's identity. One that an earlier release wrote gets that of `state` at the first start, and after a move that reaches the disk before any other write |
| `state`, `join`, `accepted`, `history` | They had it already |
| `record`, `keys`, `privacy`, `token` | They are the router's, and go with it, as the guide says |

Either tie alone leaves a hole: the file's does not stop an operator who submits the bench's text, and the text's does not cover what earlier releases signed.
Another mesh's file stays on disk until the new mesh has a revision, so one start with the wrong mesh file loses nothing. A slip in `signers` could empty the file too, and no longer does.

**Tests.** `TestASignedTextIsRefusedByANamesakeOfItsMesh` in `mesh`, and `TestAMovedRouterBringsNoRevisionAndLosesNoneByAMistake` in `daemon`.

**Cost.** 27 bytes in each signed text, and one write at the upgrade. A text that was tried on a bench must be signed again for the real mesh.

**A mesh file without an id** now signs `# mesh id none`, which a namesake with an id refuses. Two files of one name that both lack one are the same mesh. It costs 15 bytes, and an operator must sign with the file that the routers have.

**The limit.** `b1624841` signs the same bytes for a bench and for the real mesh. Refusing both would break every operator who signs with that release, and drop the revision in force at the upgrade. `TestOpenATextOfAnEarlierReleaseIsRefusedByANamesake` in `mesh` is expected to fail. `tidepool ask` without `--sign` also signs for the name alone: that text lasts five minutes and goes straight to the node.

# 2102: `min_group` in the mesh file did nothing under a revision

Status: fixed for a stricter value. A laxer one is still overruled, and the log now says so.

**Found by** a model testing the operator's tools. A mesh with a revision from 612102d was upgraded with `min_group = 5` in every file, and went on publishing a group of three.

**Cause.** `min_group` is one of the questions, which a revision replaces. One that named none stood for 3.

**Fix.** Such a revision takes the file's value if that is over 3, and `sign` names a 3 where the file has more. The file's value cannot simply hold: b1624841 left a 3 out of what it signed, so under a file with 1, a revision that had raised it to 3 would come to show single routers' values. A node whose file is overruled says so at its start.

**What failed.** The first fix ignored a revision that removed `min_group`, and put the file's value in a one-off question's shape. A model that read it upgraded half of a mesh: a confirmed 3 became 5, and each half took the other's replies for another question's. Now a removal stands, and the shape has the signed value. The file's only hides more on the router that serves the answer.

**Tests.** `TestARevisionThatNamesNoMinGroupKeepsAStricterOneOfTheMeshFile` in `mesh`, and `TestAMeshFilesStricterMinGroupHidesFiguresAndSplitsNoQuestion` in `query`.

**Cost.** A mesh that lowered its file's value to 3 by a revision of b1624841, and then revised again with that release, gets the file's back until its next revision. That text cannot be told from one of 612102d, and in doubt the figures are withheld.

**A laxer value stays overruled.** Under a file with 1, a revision of 612102d and one of `b1624841` that raised it to 3 are the same text. `TestOpenALaxerMinGroupOfTheMeshFileHoldsUnderARevisionThatCouldNameNone` in `mesh` is expected to fail.

# 2102: `min_group` in the mesh file did nothing under a revision

Status: fixed for a stricter value. A laxer one is still overruled, and the log now says so.

**Found by** a model testing the operator's tools. A mesh with a revision from 612102d was upgraded with `min_group = 5` in every file, and went on publishing a group of three.

**Cause.** `min_group` is one of the questions, which a revision replaces. One that named none stood for 3.

**Fix.** Such a revision takes the file's value if that is over 3, and `sign` names a 3 where the file has more. The file's value cannot simply hold: b1624841 left a 3 out of what it signed, so under a file with 1, a revision that had raised it to 3 would come to show single routers' values. A node whose file is overruled says so at its start.

**Test.** `TestARevisionThatNamesNoMinGroupKeepsAStricterOneOfTheMeshFile` in `mesh`.

**Cost.** A mesh that had lowered its file's value to 3 by a revision of b1624841 gets the file's again, until its next revision. While routers differ, a one-off question counts those with the other value as missed.

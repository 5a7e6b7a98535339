# 2142: an upgrade undid a revision's `min_group`

Status: fixed. It came with the first fix of [2102](2102-min-group-under-a-revision.md), and was in no release.

**Found by** a model trying to break that fix, in a mesh of ten of which five were upgraded. A confirmed 3 became the file's 5, and every one-off question missed half of the routers.

**Cause, fix, tests and cost** are in that file, under "What failed".

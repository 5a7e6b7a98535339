# 2336: crashes on busy cores cost several ids

Status: open, not traced.

**Found by** a model testing the core on real processes, at `b1624841`.

On busy cores, four crashes of a tenth of about 1,000 routers cost 3, 1, 2 and 2 ids, against promise 7. One on quiet cores cost none.
In smaller meshes, a kill or a cut at the start of each pass twice cost three to five ids running.

**Played again,** once, with 1,000 real routers on four cores at a 30 s epoch. A crash of a tenth cost one id, and its restart none. A region's cut cost the majority one, and the heal none. The region answered from its fourth id. No answer was wrong.
One run does not show that the bug is gone, and no change was made for it.

**Test.** `TestOpenBriefCutsCostNoID/2336-` in `internal/lab/sim` is expected to fail. It cuts nine of 30 off as each pass starts, and may not have the cause of the real runs. Three crashes at each start cost no id in six seeds.

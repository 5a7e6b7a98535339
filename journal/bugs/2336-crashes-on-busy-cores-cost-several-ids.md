# 2336: crashes on busy cores cost several ids

Status: open, not traced.

**Found by** a model testing the core on real processes, at `b1624841`.

On busy cores, four crashes of a tenth of about 1,000 routers cost 3, 1, 2 and 2 ids, against promise 7. One on quiet cores cost none.
In smaller meshes, a kill or a cut at the start of each pass twice cost three to five ids running.

**Test.** None.

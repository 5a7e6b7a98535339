# 601: routers from a bench end the label of an old, smaller minority

Status: open, not tried.

**Found by** the model that mended bug 330, whose remainder it is.

**How it shows.** Two of 12 routers have said `partition` for over 20 epochs. Three that were a mesh of their own on a bench join them, and all five say `whole`. So does `3d43e06`.

**Cause.** A memory weighs its side's running mean count, so by then the bench's is the heavier. From counts alone this is a smaller side that returns to a whole one, and must not label it. It is a second mesh, as in [38](038-second-mesh.md).

**Test.** `TestOpenRoutersFromABenchOutweighNoOldMinority` in `internal/protocol/labeltest`, expected to fail.

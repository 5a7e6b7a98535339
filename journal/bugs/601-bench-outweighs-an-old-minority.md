# 601: routers from a bench end the label of an old, smaller minority

Status: open, tried.

**Found by** the model that mended bug 330, whose remainder it is.

**How it showed.** Two of 12 routers had said `partition` for over 20 epochs. Three that were a mesh of their own on a bench joined them, and all five said `whole`. So does `3d43e06`.

**Cause.** A memory weighs its side's running mean count, so by then the bench's is the heavier. It is a second mesh, as in [38](038-second-mesh.md).

**Mended** where the minority is counted with its own memory, has two routers or more, and at least half as many as the bench. Its memory then prevails, since the [founding](../label-by-founding.md) shows that the other never had the missing. `Merge` must stay a total order, so the loser travels with the news.
`TestRoutersFromABenchOutweighNoOldMinority` in `internal/protocol/labeltest` shows it. It was also shown, and seen mended, on real processes.

**Tried,** and undone within the hour: let any memory of a larger mesh prevail, and a minority's even from the disk of a late booter. That mended every form. But a model testing it carried the last router of a bench of nine to a whole mesh of six, which then said `partition` for good, even at 13.
From inside the two histories differ only in their sizes. `TestTheLastRouterOfALargerBenchLabelsNoMesh` guards that.

**Left.** An old minority of one, or of under half the bench, or one that boots only after the bench has answered there. `TestOpenRoutersFromABenchEndNoLabelThoughTheyAreManyOrUpFirst` is expected to fail.

**Cost.** Two or more routers that were a minority of a larger mesh, with the same name and key, label a mesh of up to twice their number until `accept-losses`, if they meet it running or all boot together. `TestOpenAMinorityOfALargerBenchLabelsNoMesh` is expected to fail.

A model testing the mend showed that the limit of twice can be passed. Two such routers boot first at a site that is cut off, and its own router adds to their number. The mesh of seven then said `partition`, even at 14. The mend stays, since it errs toward the label.

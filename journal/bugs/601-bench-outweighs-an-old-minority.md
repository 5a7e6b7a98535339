# 601: routers from a bench end the label of an old, smaller minority

Status: fixed for a bench with a mesh file of its own; a limit for two foundings from one file.

**Found by** the model that mended bug 330, whose remainder it is.

**How it showed.** Two of 12 routers had said `partition` for over 20 epochs. Three that were a mesh of their own on a bench joined them, and all five said `whole`. So does `3d43e06`.

**Cause.** A memory weighs its side's running mean count, so by then the bench's is the heavier. It is a second mesh, as in [38](038-second-mesh.md).

**First mended** where the minority is counted with its own memory, has two routers or more, and at least half as many as the bench. Its memory then prevails, since the [founding](../label-by-founding.md) shows that the other never had the missing. `Merge` must stay a total order, so the loser travels with the news.
It was shown, and seen mended, on real processes.

**Tried,** and undone within the hour: let any memory of a larger mesh prevail, and a minority's even from the disk of a late booter. That mended every form. But a model testing it carried the last router of a bench of nine to a whole mesh of six, which then said `partition` for good, even at 13.
From inside the two histories differ only in their sizes. `TestTheLastRouterOfALargerBenchLabelsNoMesh` guards that.

**That left** an old minority of one, or of under half the bench, or one that booted after the bench had answered there. It also let a minority of a larger bench label a running, whole mesh of twice its number, against the promise.

**Fix.** A memory under another mesh id is dropped, so two foundings meet only if one mesh file was founded twice, and the status then says so. The mend above is deleted. Nothing inside tells which founding was the bench, so the rules are those for any two sides:

- Of running sides, the one with more routers there prevails. So three from such a bench do end the label of two, if they meet them running or are up first. The promise asks for that: a smaller side never labels one that was whole without it.
- Among disks, or on a labeled side, the larger mesh prevails unless only one router is left of it. That errs toward `partition`: a minority of a larger bench labels a mesh that boots together with it, until `accept-losses`.
- A router from another founding is a new router.

**Test.** `bench_test.go` in `internal/protocol/labeltest`. `TestOpenAnOldMinorityKeepsItsLabelBesideALargerBench` is the expected failure for the limit.

## An independent reading

A model that wrote none of this agrees that no fix is possible, and finds no promise broken. Take three whole routers and two that are short of 12, from two foundings.
If the two are the mesh, the five should say `partition`. If the three are, they should say `whole`. Every file, disk and packet is the same in both, and only the operator's intent differs.

| Considered | Why not |
| --- | --- |
| Foundings never merge | Two connected meshes would each say `whole` for good, which is [38](038-second-mesh.md), and a second `found` by mistake could not be undone |
| The older founding prevails | A bench is as likely to come before the mesh as after it |
| The one that was dialed prevails | With contacts in the shared file both dial, and a hub may itself come from the bench |

The operator can state the intent, by giving the bench a mesh file of its own. Without that these are two sides of one mesh, and the promises let a merged side keep the `usual_count` of either.

# 921: after a heal, a minority lists its own region as a past loss

Status: fixed.

**Found by** a model in [the recorded check](../recorded-check.md): in two of three runs at d45d188 and 5c5109e, and not in one at 2e25cdd.

**How it shows.** Run ten routers in `north` and four in `south`, at a 6 s epoch. Cut off the south until it has answered for itself, then heal. A southern router's `/v1/losses` has its `cut_off`, and the north as `out_of_reach`, as it should.
It also has the south in `past`, "down 4, from 4 to 0". That is what the larger side saw, but `docs/api.md` says that what fell during the cut is `out_of_reach`, not `past`.

**Probable cause,** from reading only: the router missed answers, so it asks a peer for its list, and `merged` in `internal/history/account.go` takes a northern peer's loss without regard to the router's own cut.

**Fix.** A past loss that begins and ends with one of the router's own cuts is not listed. Dropping all that lie within a cut would undo bug 811's fix, and allowing four epochs between the two beginnings hid a real outage in `TestLosses`.

**Test.** `TestAPeerTellsNoRouterOfItsOwnCut`. Four runs of those steps on real processes passed.

# 3432: after a step back of the clocks, two answers can share an id and a side

Status: open. Each answer is right for its own epoch, but an id no longer has one body.

**Found by** a model checking its record of clients' requests, as a lead. It then showed in 8 of 8 meshes of five real processes, whose clocks went back by 2.2 or 3.5 epochs while one router left. An id that had counted 5 counted 4, with the same `scope.side`.

**Cause.** An id is its epoch's end by mesh time, so ids repeat when that goes back. `scope.side` is a hash of the id and its leading mixer, and the same routers mostly choose the same one.
A client that follows with `?after=` gets the header `Tidepool-Went-Back`. One that keeps answers by id and side alone takes the second for the first.

| Considered, and not built | Why |
| --- | --- |
| Refuse the ids that repeat | The mesh would be silent for as long as the clocks went back, which can be years |
| Hash the answer's date in place of its id | The id would still have two bodies. And dates stay ahead after a step, so routers of `b1624841` would from then on name another side for the same answer, as if the mesh were cut |

**Test.** `TestAnIdThatRepeatsHasAnotherSideOrTheSameAnswer` in `labeltest` is expected to fail.

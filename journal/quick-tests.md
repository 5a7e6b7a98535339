# Quick tests and long ones

The README's test command needed `-timeout 80m`, and ran meshes of real nodes beside simulations that starve them. It should end in ten minutes on four cores (issue 48.4).

| Switch | |
| --- | --- |
| `-short` | Plain `go test ./...`, which people type first, would still time out |
| A variable or a build tag | Every replay command of the docs and the journal would print `ok` and play nothing |
| A long test runs if `-run` selects it | Chosen. Those commands work as before, and so do the tests that start their own executable |

Each test of `sim`, `swarm` and `mixing` was timed alone on one core. Most marks are in shared helpers, so new tests inherit them.
One that calls `RunSeeds` itself needs its own: `TestAnsweredShare`, unmarked, took the quick run to 7:55 and 8:21.

| `go test ./...` on four cores of a busy machine | Minutes |
| --- | --- |
| As root, with empty build and test caches | 4:48 |
| As nobody, the same | 4:34 |
| With `GOMAXPROCS=32`, so that 32 packages contend; built already | 3:29 |

`labeltest` and `mixing` are the largest that remain. `cmd/tidepool` has only meshes of real processes, and so no quick test.

`-race` found nothing in `api`, `daemon`, `logqueue`, `plainhttp`, `saving`, `store` and `node`. Nor did it in one run of real processes built with `GOFLAGS=-race`,
through the tests of revisions, keys, pauses, restarts, floods and hung disks.

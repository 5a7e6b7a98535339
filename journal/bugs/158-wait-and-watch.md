# 158: --wait and --watch gave up early

Status: fixed.

**Found by** a model testing the clients. `stats --wait` ended after 3 s on a router that was still booting, and `--watch` ended if the node stopped in the middle of a printout.

**Cause.** Only a refused connection was retried, and only on the first of a printout's five requests.

**Fix.** One fetch gathers the whole printout. Any failure on the way to or from the node is retried, as is a node that has forgotten the answer by restarting. A mistyped port, or a server that is no node, still ends `--wait`.

**Test.** `TestWaitingAndWatchingOutlastABoot` in `internal/cli`.

**On the way.** Three small leads were mended with it: a context that ends in mid-body is now the error, `history --period week` exits with 2, and `record fields`, `key list` and `revision show` take `--json`.

**Cost.** `--wait` now waits for a host name that does not resolve, and says so.

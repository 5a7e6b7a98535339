# 3000: a mesh that is mostly in homes refuses one calm id in five

Status: open, traced in part. No fix was tried, and no answer was wrong.

**Found by** a model running the swarm, in seed 8000000860194: 40 routers, nine in ten of them in homes.

**How it shows.** That seed refuses ids long after its faults. With all faults taken out it still refuses 4 of 17. Sixteen seeds of such a mesh answer 80%, and the worst 45%.

**Cause.** Mixers dial addresses that lead to no mixer. In a traced pass, 139 of 300 packets by which mixers meet were never delivered. One mixer made any offers, and none of the 445 that it sent to one address arrived.
That fits [822](822-few-homes-refuse.md), where a hairpin or a kept port lets a router take itself for reachable. Without either, eight seeds answer 93% for 80%. The worst of those answered 45% and was not traced.

**A way out** is that of 822: pass on only an address at which a second peer has reached the same id. It changes who mixes in every mesh behind NAT.

**Test.** `TestOpenMissingAnswer/3000-many-homes` in `internal/lab/sim`, expected to fail.

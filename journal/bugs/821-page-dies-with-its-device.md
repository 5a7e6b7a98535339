# 821: the read-only listener dies in silence when its interface is made anew

Status: fixed.

**Found by** a model testing homes behind NAT, on real processes.

**How it showed.** The bridge of `--http-read-only-device` was deleted and made again. The page never came back, and nothing said so.

**Cause.** A socket is bound to an interface's number, not to its name.

**Fix.** An idle listener asks its socket for the interface's name every 2 s, and opens a new socket if that is not the one configured. It logs the wait and the return.
Binding the same socket again would need `CAP_NET_RAW`, and ending the process would cost the router its place in two epochs.

**Test.** `TestAListenerFollowsAnInterfaceThatIsMadeAnew` in `internal/daemon`. On real processes the page was back within 3 s.

# 170: a --join could not be taken out

Status: fixed.

**Found by** a model testing the operator's tools. A hub waited for a `--join` that never answered, and the status said to take it out. Started without it, the hub still waited.

**Cause.** No `--join` means the remembered one, and there was no way to say none.

**Fix.** `--join none` forgets it, and the status says so.

**Test.** `TestJoinIsRememberedUntilItIsNone` in `internal/daemon`.

**On the way.** The finder's script wants a start without the option to forget it, and so still fails. That would break the promise that `--join` is needed only once. Forgetting only a contact that never answered is no better:
a router that restarted while its line was down would found a mesh of one.

**Cost.** Nothing.
